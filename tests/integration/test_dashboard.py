"""The dashboard in a real browser."""

import json
import os
import shutil
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, execute_pipeline, wait_until
from http_client import fetch_path
from raw_client import RawClient

webdriver = pytest.importorskip("selenium.webdriver", reason="needs the package group `browser`")


@pytest.fixture
def browser(tmp_path):
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for argument in (
        *["--headless", "--disable-gpu", "--no-first-run", "--window-size=1400,1200"],
        *["--disable-background-networking", "--disable-component-update", "--disable-sync"],
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
        f"--user-data-dir={tmp_path}",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
    ):
        options.add_argument(argument)
    service = webdriver.chrome.service.Service(shutil.which("chromedriver"))
    with webdriver.Chrome(options=options, service=service) as driver:
        yield driver


def find_element(browser, selector):
    return browser.find_element("css selector", selector)


def wait_for_text(browser, selector, text, timeout_seconds=30):
    wait_until(
        lambda: text in find_element(browser, selector).text,
        f"{selector} contains '{text}'",
        timeout_seconds,
    )


def open_dashboard(browser, cluster, fragment=""):
    browser.get(f"http://{cluster.nodes[0].http_address}/{fragment}")
    wait_for_text(browser, "#health", "Healthy")


def repeat_until_hot(browser, client, make_command, list_name):
    def send_burst():
        execute_pipeline(client, [make_command(index) for index in range(200)])
        return list_name in find_element(browser, "#hot-lists").text

    wait_until(send_burst, f"{list_name} is hot", 30)


def test_renders_nodes_and_the_list_of_the_fragment_on_a_phone(start_cluster, browser):
    cluster = start_cluster(start=False)
    cluster.nodes[0].name = "<i>rack"
    cluster.start()
    cluster.initialize()
    execute_pipeline(cluster.connect(), [("EDGE.ADD", "like", 7, target) for target in range(3)])
    screen = {"width": 360, "height": 740, "deviceScaleFactor": 1, "mobile": True}
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
    open_dashboard(browser, cluster, "#like/OUT/7")
    wait_for_text(browser, "#summary", "3 of 3 nodes live")
    wait_for_text(browser, "#nodes", "<i>rack")
    wait_for_text(browser, "#list-summary", "like OUT 7: 3 edges in 1 part")
    wait_until(lambda: browser.find_elements("css selector", "polyline"), "a chart is drawn")
    fields = browser.find_elements("css selector", "#locate [name]")
    assert [field.get_property("value") for field in fields] == ["like", "OUT", "7"]
    assert fields[-1].size["width"] >= 150


def test_lists_a_write_hot_list_and_keeps_the_focus_on_it(cluster, browser):
    open_dashboard(browser, cluster)
    repeat_until_hot(
        browser, cluster.connect(), lambda source: ("EDGE.ADD", "like", source, 7), "like IN 7"
    )
    link = browser.find_element("link text", "like IN 7")
    browser.execute_script("arguments[0].focus()", link)
    wait_for_text(browser, "#hot-lists", "like IN 7 \N{EN DASH} \N{EN DASH}")
    assert browser.switch_to.active_element == link
    link.click()
    assert browser.current_url.endswith("#like/IN/7")


def test_cooled_list_stays_current_and_shows_a_killed_replica(cluster, browser):
    client = cluster.connect()
    open_dashboard(browser, cluster)
    repeat_until_hot(browser, client, lambda _: ("EDGE.DEGREE", "like", "IN", 7), "like IN 7")
    wait_for_text(browser, "#hot-lists", "No list")
    client.execute_command("EDGE.ADD", "like", 1, 7)
    cluster.nodes[2].kill()
    wait_for_text(browser, "#list-summary", "like IN 7: 1 edges")
    wait_for_text(browser, "#placement", f"{cluster.nodes[2].address} (down)")
    assert find_element(browser, "#placement .bad + .track span").get_attribute("class") == "down"


def test_stays_degraded_after_the_replicas_of_a_killed_node_are_rebuilt(start_cluster, browser):
    cluster = start_cluster(4, thread_count=1, server_arguments=["--dead-node-timeout-ms=1000"])
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#summary", "4 of 4 nodes live")
    cluster.nodes[3].kill()
    wait_for_text(browser, "#summary", "3 of 4 nodes live")
    wait_for_text(browser, "#summary", " 0 unavailable · 0 under-replicated", 60)
    assert find_element(browser, "#health").text == "Degraded"


def test_is_not_healthy_while_its_own_node_is_paused(cluster, browser):
    open_dashboard(browser, cluster)
    cluster.nodes[0].pause()
    wait_for_text(browser, "#health", "Waiting for status", 8)
    assert find_element(browser, "main").get_attribute("class") == "stale"
    cluster.nodes[0].resume()
    wait_for_text(browser, "#health", "Healthy")


def test_shows_failures_timeouts_and_unavailable_shards(cluster, browser):
    survivor, *others = cluster.nodes
    open_dashboard(browser, cluster)
    for node in others:
        node.kill()
    with RawClient(survivor) as client:
        assert client.execute_command("KV.GET", "key").startswith(b"-UNAVAILABLE")
    script = """return document.querySelector("#failure-rate.bad") &&
        document.querySelector("#latency").textContent"""
    latency = wait_until(lambda: browser.execute_script(script), "failures are highlighted", 30)
    assert latency.startswith("> 4.1 s")
    wait_for_text(browser, "#health", "Shards unavailable")
    wait_for_text(browser, "#unavailable-shards", f"{others[0].address} (down)")


def test_status_agrees_after_the_replicas_of_a_killed_node_are_rebuilt(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(4, thread_count=1, server_arguments=["--dead-node-timeout-ms=1000"])
    wait_until(lambda: len(cluster.run_json("status")["nodes"]) == 4, "all nodes are members")
    cluster.nodes[3].kill()
    assert "Cluster is degraded" in cluster.run("status", "--wait-healthy").stdout


def test_hottest_list_rises_above_cold_rows_that_precede_the_focus(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    open_dashboard(browser, cluster)
    script = """
        const renderVertices = (vertices) => {
          overview.hot_lists = vertices.map((vertex) => ({type: "like", direction: "IN", vertex}));
          renderHotLists();
          return [...document.querySelectorAll("#hot-lists a")];
        };
        renderVertices([1, 2, 3])[2].focus();
        return [...renderVertices([4]), document.activeElement].map((link) => link.text.at(-1));"""
    assert browser.execute_script(script) == ["4", "1", "3", "3"]


def test_lists_a_list_that_only_merges_read(cluster: Cluster, browser: webdriver.Chrome) -> None:
    open_dashboard(browser, cluster)
    command = ("EDGE.MERGE", "like", "OUT", 2, 7, 8)
    repeat_until_hot(browser, cluster.connect(), lambda _: command, "like OUT 7")


def test_form_keeps_a_type_that_does_not_exist_yet(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    open_dashboard(browser, cluster, "#block/IN/7")
    find_element(browser, "#locate button").click()
    assert browser.current_url.endswith("#block/IN/7")
    cluster.connect().execute_command("EDGE.CREATETYPE", "block")
    wait_for_text(browser, "#list-summary", "block IN 7: 0 edges")
    assert find_element(browser, "[name=type]").get_property("value") == "block"


def test_counts_the_commands_of_a_restarted_node(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    node = cluster.nodes[0]
    open_dashboard(browser, cluster)
    overviews = [json.loads(fetch_path(node, "/api/overview")[1])]
    for traffic in overviews[0]["traffic"].values():
        traffic["reads"] = [1000] * len(traffic["reads"])  # As after a long uptime.
    node.restart()
    cluster.wait_until_healthy()
    execute_pipeline(node.connect(), [("KV.GET", "key")] * 100)
    overviews.append(json.loads(fetch_path(node, "/api/overview")[1]))
    script = "overview = arguments[1]; return computeSample(arguments[0], overview.nodes).readRate"
    seconds = (overviews[1]["time_ms"] - overviews[0]["time_ms"]) / 1000
    assert browser.execute_script(script, *overviews) == pytest.approx(100 / seconds)


def test_shows_no_rate_for_the_time_in_which_its_node_was_down(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    open_dashboard(browser, cluster)
    wait_for_text(browser, "#failure-rate", "0")
    cluster.nodes[0].kill()
    wait_for_text(browser, "#health", "No status")
    browser.execute_script("""
        const figure = getElement("failure-rate");
        new MutationObserver(() => { window.firstRate ??= figure.textContent; })
          .observe(figure, {childList: true});""")
    cluster.nodes[0].start()
    rate = wait_until(lambda: browser.execute_script("return window.firstRate"), "it has refreshed")
    assert rate == "\N{EN DASH}"


def test_keeps_its_charts_with_a_gap_when_its_node_returns(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    def count_lines() -> int:
        return len(browser.find_elements("css selector", "#latency-chart .read"))

    open_dashboard(browser, cluster)
    wait_until(lambda: count_lines() == 1, "a chart is drawn")
    cluster.nodes[0].kill()
    wait_for_text(browser, "#health", "No status")
    cluster.nodes[0].start()
    wait_until(lambda: count_lines() == 2, "the chart has the samples before and after the gap")


def test_counts_rejected_commands_apart_from_reads(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    open_dashboard(browser, cluster)
    script = """return document.querySelector("#rejection-rate.rejected") &&
        ["read-rate", "failure-rate"].map((id) => getElement(id).textContent)"""
    with RawClient(cluster.nodes[1]) as client:

        def send_invalid_command() -> list[str] | None:
            assert client.execute_command("EDGE.PAGE", "follow", "UP", 1).startswith(b"-ERR")
            return browser.execute_script(script)

        assert wait_until(send_invalid_command, "rejections are highlighted") == ["0", "0"]


def test_shows_the_warnings_of_status(
    start_cluster: Callable[..., Cluster], browser: webdriver.Chrome
) -> None:
    cluster = start_cluster(server_arguments=["--shutdown-delay-ms=60000"])
    open_dashboard(browser, cluster)
    assert not find_element(browser, "#warning-card").is_displayed()
    cluster.nodes[2].process.terminate()
    warning = f"Node {cluster.nodes[2].address} is stopping"
    wait_for_text(browser, "#warnings", warning)
    assert warning in cluster.run("status").stdout


def test_leads_from_the_p99_to_a_stalling_node_and_the_waiting_client(
    cluster: Cluster, browser: webdriver.Chrome
) -> None:
    entry, _, stalling = cluster.nodes
    open_dashboard(browser, cluster)
    client = entry.connect(client_name="<b>feed")

    def read_during_stall() -> bool:
        stalling.pause()
        with ThreadPoolExecutor(1) as executor:
            commands = [("EDGE.PAGE", "follow", "OUT", vertex) for vertex in range(100)]
            replies = executor.submit(execute_pipeline, client, commands)
            time.sleep(0.2)
            stalling.resume()
            replies.result()
        time.sleep(0.5)
        return find_element(browser, "#cause").text == f"Slow at {stalling.address}, hop"

    wait_until(read_during_stall, "the stalling node is named")
    wait_for_text(browser, "#peak-cause", f"waited at {stalling.address}, hop")
    row = find_element(browser, "#waits tr").text
    assert all(text in row for text in (stalling.address, "hop", "EDGE.PAGE", "<b>feed"))
    assert "<b>feed" in find_element(browser, "#top-clients").text
    [highlighted] = browser.find_elements("css selector", "#nodes tr:has(td:last-child .bad)")
    assert highlighted.text.startswith(stalling.address)


def test_shows_a_due_repair(browser, start_cluster) -> None:
    cluster = start_cluster(1, replica_count=1)
    [node] = cluster.nodes
    open_dashboard(browser, cluster)
    node.stop()
    (node.data_directory / "store/outdated").touch()
    node.start()
    wait_for_text(browser, "#warnings", "verify --repair")
    wait_for_text(browser, "#health", "Degraded")
    cluster.run("verify", "--repair")
    wait_for_text(browser, "#health", "Healthy")
