"""In cell 0, a gateway that alone cannot reach the stores is healthy until it has to write.

A worker that connects to it gets no weights, so it never causes a write. The cluster has one cell.
--control leaves out the partition.
"""

import asyncio

from leases_harness import run_reproduction, wait_until


async def check_scenario(scenario, is_control):
    cluster = scenario.cluster
    cut_url, working_url = cluster.list_gateway_urls(0)
    invites = await scenario.import_accounts({"lab": 1000, "home": 1000})
    scenario.start_trainer()
    feeder = scenario.start_worker(16, invites["lab"], generation_s=0.2)
    feeder.urls = feeder.invite_urls = [working_url]
    await wait_until(lambda: feeder.acknowledged_count > 30, "samples", 120)
    links = [] if is_control else cluster.list_links(["gateway-0-0"], cluster.list_names("store"))
    log_path = scenario.directory / "volunteer-0-0.log"
    flags = ["--data-dir", "volunteer", "--cores", 1, "--dedicated"]
    with cluster.block_links(links):
        # A worker ranks the gateways at random at each start.
        for _ in range(12):
            command = [cluster.rollex_path, "worker", "--invite", invites["home"], *flags]
            cluster.spawn_process("volunteer-0-0", command)
            await wait_until(lambda: "connected to" in log_path.read_text(), "a connection", 90)
            if f"connected to {cut_url}" in log_path.read_text():
                break
            await cluster.kill_processes("volunteer-0-0")
            log_path.unlink()
        else:
            raise RuntimeError("the worker never ranked gateway-0-0 first")
        first_version = (await scenario.read_status()).version
        await asyncio.sleep(60)
        version_count = (await scenario.read_status()).version - first_version
        code = (
            await cluster.run_command("health", "gateway", source="gateway-0-0", is_checked=False)
        )[0]
        accounts = await cluster.read_json("account", "list")
    [account] = [each for each in accounts if each["name"] == "home"]
    print(f"{version_count} versions; `health gateway` exits with {code}; {account}")
    print(*(line[:200] for line in log_path.read_text().splitlines()[-6:]), sep="\n")
    return {"is_trained_on": True}, {"is_trained_on": account["consumed_count"] > 0}


settings = {"min_batch_samples": 16, "max_batch_samples": 200}
run_reproduction(check_scenario, 1, settings, {"withhold_rate": 0, "min_step_s": 2})
