import contextlib
import re
import shutil
import signal

import aiohttp
import pytest
from playwright.async_api import async_playwright, expect

from rollex.admin.health import find_health_problem
from rollex.cluster.config.schema import load_config
from rollex.cluster.local.processes import LocalCluster
from rollex.cluster.monitoring import load_admin_token
from rollex.protocol.commands import AddBan, CreateInvite, Intake
from rollex.protocol.operations import AttachSession
from tests.support.cluster import (
    BATCH_SAMPLE_COUNT,
    SYNTHETIC_RUN,
    find_worker_id,
    open_cluster,
    run_rollex,
    run_rollex_json,
    start_worker,
    train_steps,
    wait_for_status,
)
from tests.support.plugins import install_plugins
from tests.support.scenario import WAIT_TIMEOUT_S, poll_until

BROWSER = next(
    filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None
)
BROWSER_FLAGS = ["--disable-background-networking", "--disable-component-update", "--disable-gpu"]
NAME = "<b id=injected>laptop</b>"
ACCOUNT = "<img id=injected src=x onerror=alert(1)>"
REASON = "</td><script id=injected>alert(1)</script>"
PROMPT = "<i id=injected>1+1</i>"

expect.set_options(timeout=WAIT_TIMEOUT_S * 1000)


async def start_dashboard(cluster, public="leaderboard"):
    cluster.add_role("dashboard", ["dashboard"], {"dashboard.public": public})
    cluster.start_process("dashboard")
    config = load_config(cluster.get_config_path("dashboard"))
    url = f"http://127.0.0.1:{config.dashboard.port}/"

    async def is_serving():
        with contextlib.suppress(aiohttp.ClientError):
            async with aiohttp.request("GET", url) as response:
                return response.ok

    await poll_until(is_serving)
    return url


async def wait_for_metric(cluster, line):
    """Return the dashboard's metrics once they have `line`. Reading them refreshes no document."""
    url = f"http://127.0.0.1:{cluster.admin_ports['dashboard']}/metrics"
    headers = {"Authorization": f"Bearer {load_admin_token(cluster.config)}"}

    async def read_metrics():
        async with aiohttp.request("GET", url, headers=headers) as response:
            return line in (text := await response.text()).splitlines() and text

    return await poll_until(read_metrics)


async def wait_for_polls(cluster, poll_count):
    """Add a ban for each poll of the dashboard, which shows it. Earlier workers must be banned."""
    await cluster.ledger.submit(CreateInvite(bytes(32), "open"))
    for index in range(poll_count):
        attach = AttachSession(bytes([index]) * 32, index + 1, bytes(32), "probe", 1, [])
        await cluster.ledger.submit(Intake([attach]))
        count = (await wait_for_status(cluster, bool)).enrolled_worker_count
        await cluster.ledger.submit(AddBan(count - 1, "probe"))
        await wait_for_metric(cluster, f"rollex_cluster_banned_workers {count}.0")


@pytest.fixture
async def page():
    if BROWSER is None:
        pytest.skip("no Chromium or Chrome on PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=BROWSER, args=BROWSER_FLAGS)
        yield await browser.new_page()
        await browser.close()


async def test_the_page_is_live_self_contained_and_shows_markup_as_text(page, tmp_path):
    problems = tmp_path / "problems.jsonl"
    problems.write_text(f'{{"question": "{PROMPT}", "answer": "#### 2"}}\n')
    environment = {"name": "math", "options": {"path": str(problems)}}
    async with open_cluster(tmp_path / "cluster", **{"run.environment": environment}) as cluster:
        url = await start_dashboard(cluster)
        requested_urls, errors = [], []
        page.on("request", lambda request: requested_urls.append(request.url))
        page.on("pageerror", lambda error: errors.append(error))

        await page.goto(url)
        await expect(page.locator("#leaderboard")).to_have_text("No account has credit yet.")
        await expect(page.locator("#samples")).to_be_hidden()
        await page.fill("#token", "wrong")
        await page.click("text=Sign in")
        await expect(page.locator("#connection")).to_have_text("wrong admin token")
        await page.reload()
        await expect(page.locator("#connection")).to_have_text("waiting for version 0")

        await page.goto(f"{url}#token={load_admin_token(cluster.config)}")
        await expect(page.locator("#sign-in")).to_be_hidden()
        await expect(page.locator("#connection")).to_have_text("waiting for version 0")
        assert page.url == url
        await start_worker(cluster, NAME, ACCOUNT)
        await train_steps(cluster.config_path, 3)
        await cluster.ledger.submit(AddBan(await find_worker_id(cluster, ACCOUNT), REASON))

        await expect(page.locator("#figures")).to_contain_text(
            f"trained on{3 * BATCH_SAMPLE_COUNT}"
        )
        await expect(page.locator("#learning-chart circle")).to_have_count(3 + 4)
        await expect(page.locator("#efficiency-chart")).to_contain_text("trained on")
        await expect(page.locator("#leaderboard")).to_contain_text(ACCOUNT)
        await expect(page.locator("#samples")).to_contain_text(NAME)
        await expect(page.locator("#samples")).to_contain_text(PROMPT)
        await expect(page.locator("#bans")).to_contain_text(REASON)
        assert await page.locator("#injected").count() == 0
        assert not re.search("NaN|undefined|Infinity", await page.content())

        await cluster.stop_process("ledger-0")
        await expect(page.locator("#notice")).to_contain_text("A ledger node or its store")
        await cluster.stop_process("ledger-1")
        await expect(page.locator("#connection")).to_have_text("no quorum")
        await expect(page.locator("#nodes")).to_contain_text("ledger 0 · unreachable")
        await expect(page.locator("#bans")).to_contain_text(REASON)
        await cluster.stop_process("dashboard")
        await expect(page.locator("#nodes")).to_be_empty()
        await expect(page.locator("#supply")).to_contain_text("Last stepunknown")
        assert errors == []
        assert [
            requested_url for requested_url in requested_urls if not requested_url.startswith(url)
        ] == []


async def test_held_out_set_is_charted_and_never_trained_on(page, tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    held_out = {"name": "constant", "options": {"reward": 0.75}, "weight": 9, "is_held_out": True}
    environment = {"name": "mix", "options": {"exam": held_out, "sums": {"name": "arithmetic"}}}
    async with open_cluster(tmp_path / "cluster", **{"run.environment": environment}) as cluster:
        await start_worker(cluster, "laptop", "ana")
        samples = []
        while (await wait_for_status(cluster, bool)).sample_counts["evaluated"] < 256:
            samples += await train_steps(cluster.config_path, 1)
        samples += await train_steps(cluster.config_path, 1)
        assert {sample.problem.reference[0] for sample in samples} == {"sums"}
        url = await start_dashboard(cluster)
        await page.goto(f"{url}#token={load_admin_token(cluster.config)}")
        await expect(page.locator("#learning-chart")).to_contain_text("held-out exam")
        await expect(page.locator(".figure", has_text="exam").locator("strong")).to_have_text(
            "0.75"
        )
        response = await page.wait_for_event("response", lambda each: "overview" in each.url)
        overview = await response.json()
        assert {mean for _, mean in overview["held_out"]["exam"]} == {0.75}


async def test_public_page_admits_a_missing_quorum_and_unread_data(page, cluster):
    await train_steps(cluster.config_path, 0)
    await page.goto(await start_dashboard(cluster))
    await expect(page.locator("#leaderboard")).to_have_text("No account has credit yet.")
    for name in ("store-0", "store-1"):
        cluster.signal_process(name, signal.SIGSTOP)
    await expect(page.locator("#connection")).to_have_text("no quorum")
    status = await run_rollex_json("status", f"--config={cluster.config_path}", exit_code=1)
    assert not status["has_quorum"]

    for name in ("ledger-0", "ledger-1", "dashboard"):
        await cluster.stop_process(name, signal.SIGKILL)
    await page.goto(await start_dashboard(cluster, "everything"))
    await expect(page.locator("#notice")).to_contain_text("no quorum")
    for table in ("#leaderboard", "#bans", "#samples"):
        await expect(page.locator(table)).to_contain_text("Unknown")


async def test_page_opened_in_an_outage_has_the_figures_from_just_before_it(page, cluster):
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 1)
    url = await start_dashboard(cluster, "everything")
    await page.goto(url)
    await expect(page.locator("#supply")).to_contain_text("version 1,")
    await page.goto("about:blank")
    await train_steps(cluster.config_path, 2)
    await cluster.ledger.submit(AddBan(await find_worker_id(cluster, "ana"), "planted"))
    await wait_for_polls(cluster, 4)

    for name in ("ledger-0", "ledger-1"):
        cluster.signal_process(name, signal.SIGSTOP)
    try:
        await wait_for_metric(cluster, "rollex_cluster_has_quorum 0.0")
        await page.goto(url)
        await expect(page.locator("#notice")).to_contain_text(re.compile(r"no quorum.*\d+ s old"))
        await expect(page.locator("#supply")).to_contain_text("version 3,")
        await expect(page.locator("#bans")).to_contain_text("planted")
    finally:
        for name in ("ledger-0", "ledger-1"):
            cluster.signal_process(name, signal.SIGCONT)


async def test_visitor_with_a_wrong_token_sees_an_outage(page, cluster):
    await page.goto(f"{await start_dashboard(cluster)}#token=wrong")
    for name in ("store-0", "store-1"):
        await cluster.stop_process(name, signal.SIGKILL)
    await expect(page.locator("#notice")).to_contain_text("no quorum")
    await expect(page.locator("#connection")).to_have_text("wrong admin token")


async def test_page_reports_a_hung_dashboard_before_its_request_times_out(page, cluster):
    await train_steps(cluster.config_path, 0)
    # Without this timeout, only the page's own timer can report the hang.
    await page.add_init_script("AbortSignal.timeout = () => new AbortController().signal")
    await page.goto(await start_dashboard(cluster))
    await expect(page.locator("#leaderboard")).to_have_text("No account has credit yet.")
    await page.route("**/api/*", lambda _route: None)
    await expect(page.locator("#connection")).to_have_text("disconnected")


async def test_empty_sample_list_does_not_deny_trained_samples(page, cluster):
    async def remove_samples(route):
        await route.fulfill(json=await (await route.fetch()).json() | {"samples": []})

    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 1)
    await page.route("**/api/overview", remove_samples)
    await page.goto(await start_dashboard(cluster, "everything"))
    await expect(page.locator("#samples")).to_contain_text("The latest samples include none")
    await page.unroute_all(behavior="ignoreErrors")


async def test_ban_of_an_earlier_run_is_marked(page, tmp_path):
    async with LocalCluster(tmp_path, overrides=SYNTHETIC_RUN, is_restarted=True) as cluster:
        await start_worker(cluster, "laptop", "ana")
        await train_steps(cluster.config_path, 1)
        await cluster.ledger.submit(AddBan(await find_worker_id(cluster, "ana"), "planted"))
        await page.goto(await start_dashboard(cluster, "everything"))
        version = page.locator("#bans td[data-heading='At version']")
        await expect(version).to_have_text("1")
        await run_rollex("run", "new", "--yes", "--config", cluster.directory)
        await train_steps(cluster.config_path, 0)
        await expect(version).to_have_text("1 (earlier run)")
        listing = await run_rollex("ban", "list", "--config", cluster.directory)
        assert "1 (earlier run)" in listing.stdout


async def test_lists_are_paged_searchable_and_fit_a_phone(page, cluster):
    await train_steps(cluster.config_path, 0)
    await cluster.ledger.submit(CreateInvite(bytes(32), "open"))
    for index in range(60):
        attach = AttachSession(bytes([index]) * 32, index + 1, bytes(32), f"Näme{index}", 1, [])
        await cluster.ledger.submit(Intake([attach]))
        await cluster.ledger.submit(AddBan(index, f"reason {index}: " + "x" * 80))
    await page.set_viewport_size({"width": 390, "height": 800})
    await page.goto(await start_dashboard(cluster, "everything"))

    pager = page.locator("#bans + .pager")
    await expect(page.locator("#bans")).to_contain_text("reason 59:")
    for last_index in (50, 60):
        await pager.get_by_text("Next").click()
        await expect(pager).to_contain_text(f"{last_index} of 60")
    await expect(page.locator("#bans td[data-heading=Worker]")).to_have_text([*"9876543210"])
    await expect(pager.get_by_text("Next")).to_be_disabled()
    await page.fill("#search", " NÄME47")
    await expect(page.locator("#leaderboard td[data-heading=Account]")).to_have_text(["Näme47#47"])
    for selector in ("html", "#bans", "#leaderboard"):
        assert await page.locator(selector).evaluate("e => e.scrollWidth <= e.clientWidth")


async def test_history_includes_steps_before_the_dashboard_started(page, cluster):
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 3)
    await page.goto(await start_dashboard(cluster, "everything"))
    await expect(page.locator("#supply")).to_contain_text(re.compile(r"ago.*version 3.*lag\d"))
    backlog_points = await page.locator("#backlog-chart polyline").first.get_attribute("points")
    assert len(backlog_points.split()) == 4 + 1


async def test_stall_is_shown_with_its_cause(page, cluster):
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 12)
    await page.goto(await start_dashboard(cluster, "everything"))
    await expect(page.locator("#connection")).to_have_text("stalled", timeout=300_000)
    await expect(page.locator("#notice")).to_contain_text("does not publish")


async def test_only_the_configured_documents_are_public(cluster):
    await train_steps(cluster.config_path, 0)
    expected = {"nothing": [401] * 3, "leaderboard": [200, 401, 401], "everything": [200] * 3}
    assert cluster.config.dashboard.public == "leaderboard"
    async with aiohttp.ClientSession() as http:
        for public, expected_codes in expected.items():
            url = await start_dashboard(cluster, public)
            codes = [
                (await http.get(f"{url}api/{n}")).status
                for n in ("leaderboard", "overview", "bans")
            ]
            assert codes == expected_codes
            await cluster.stop_process("dashboard")


async def test_the_admin_port_has_the_metrics_of_the_whole_cluster(cluster):
    await start_worker(cluster, "laptop", "ana")
    await train_steps(cluster.config_path, 1)
    await start_dashboard(cluster)
    assert not await find_health_problem(
        cluster.config, "127.0.0.1", cluster.admin_ports["dashboard"]
    )
    text = await wait_for_metric(cluster, "rollex_cluster_has_quorum 1.0")
    assert "rollex_cluster_version 1.0" in text
    assert f'rollex_cluster_samples{{state="consumed"}} {BATCH_SAMPLE_COUNT}.0' in text


async def test_notice_names_the_cause_until_rewards_carry_a_signal(page, tmp_path, monkeypatch):
    install_plugins(tmp_path / "plugins", monkeypatch)
    environment = {"name": "scaled", "options": {"scale": 0}}
    async with open_cluster(tmp_path / "cluster", **{"run.environment": environment}) as cluster:
        await page.goto(
            f"{await start_dashboard(cluster)}#token={load_admin_token(cluster.config)}"
        )
        await train_steps(cluster.config_path, 0)
        await start_worker(cluster, "laptop", "ana")

        async def train_until_notice(is_expected):
            await train_steps(cluster.config_path, 1)
            text = await page.locator("#notice").text_content()
            return ("every reward is 0: all answers are wrong" in text) == is_expected

        await poll_until(lambda: train_until_notice(True))
        await run_rollex(
            "run", "change", "environment_options.scale=1", "--config", cluster.directory
        )
        await poll_until(lambda: train_until_notice(False))
        await wait_for_metric(cluster, "rollex_cluster_has_reward_signal 1.0")
