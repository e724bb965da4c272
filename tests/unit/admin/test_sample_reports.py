"""The queries that reports of samples cost."""

from unittest import mock

from rollex.admin import samples
from rollex.admin.samples import SampleReporter


async def test_worker_that_enrolled_during_an_export_is_fetched_once_per_page(monkeypatch):
    page = [mock.Mock(worker_id=index % 2) for index in range(100)]
    listed_worker, new_worker = mock.Mock(worker_id=0), mock.Mock(worker_id=1)
    list_records = mock.AsyncMock(return_value=[new_worker])
    monkeypatch.setattr(samples, "list_machine_records", list_records)
    monkeypatch.setattr(
        samples, "read_retained_payloads", mock.AsyncMock(return_value=[None] * 100)
    )
    reporter = SampleReporter(mock.Mock(), mock.Mock(), mock.AsyncMock(), None)
    monkeypatch.setattr(reporter, "_build_report", lambda _, worker: worker)

    reports = await reporter.report_samples(mock.Mock(), page, {0: listed_worker})

    assert reports == [listed_worker, new_worker] * 50
    assert list_records.call_count == 1
