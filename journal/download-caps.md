# Showing and capping a volunteer's downloads

This entry was written afterwards, from the code, its tests and commits `c0bb2c30` and `eb2aff4f`. They record no comparison of designs, and no measured cost.

## Problem

A worker downloads a delta for every version. One of 21 MB every 30 s is 1.8 TB a month. Uploads had caps, but downloads had none, and the display did not show them.

## Design

| Choice | Effect |
|---|---|
| One `DownloadMeter` counts weights and problems, from peers and the operator | A cap holds whichever source serves the bytes. Leases and protocol overhead are not counted |
| For `--max-download-mbit-s`, readers sleep after each 50 ms of traffic | Full socket buffers slow the sender, so no message is needed, and timeouts see steady progress. The buffers allow bursts of a few MB |
| `--max-download-gb-per-month` is one more reason to pause, like `--hours` | The worker resumes in the next calendar month, in local time, or when the cap is raised |
| The month's count is saved in `downloaded-bytes.json` | It lasts across restarts. On a full disk it continues in memory. A damaged file is an error, so it does not lift the cap |
| The need is the median step delta times the rate of recent versions | The display shows it beside the month's count, and says so if the rate cap is below it |

The cap on uploads records bytes before they are sent. This one counts them afterwards, so it can be exceeded by about a second of traffic.

## What had to change

- A pause [ended a route only after the current file](bug-082-downloads-while-paused.md), so a cold join could pass the cap by a whole model. It now suspends the transfer, which keeps its chunks.
- The first version let a problem set or a policy file continue past the cap. A pause now suspends every reader of the meter.
- It also saved the count only every 10 MB, which a crash lost. It now saves each megabyte.

The tests are in `tests/integration/weights/test_download_caps.py`.
