"""Metrics, logs, alert rules and the runbook agree with each other and with a running cluster."""

import itertools
import json
import re

import yaml

from harness import Process, paused, wait_until
from harness.console import Console
from harness.programs import BUILD, ROOT, run

PROMTOOL = BUILD / "bin" / "promtool"
PROMETHEUS = ROOT / "deploy" / "prometheus"
RULES = yaml.safe_load((PROMETHEUS / "alerts.yml").read_text())["groups"][0]["rules"]
ALERTS = {rule["alert"] for rule in RULES}
DOCS = ROOT / "docs" / "operator"


def metrics_in(text):
    return set(re.findall(r"\bkeelhold_\w*[a-z]\b", text))


def alarms(severity=None):
    table = json.loads(run(BUILD / "bin" / "keelhold", ["alarms", "--json"], check=True).stdout)["alarms"]
    return {alarm["name"] for alarm in table if severity in (None, alarm["severity"])}


def test_promtool_accepts_the_rules_and_each_fires_in_a_test():
    run(PROMTOOL, ["check", "config", PROMETHEUS / "prometheus.yml"], check=True)
    run(PROMTOOL, ["test", "rules", PROMETHEUS / "alerts_test.yml"], check=True)
    assert set(re.findall(r'alertname="(\w+)"', (PROMETHEUS / "alerts_test.yml").read_text())) == ALERTS


def test_each_alert_for_members_fires_in_a_test_and_names_a_real_metric():
    rules, tests = PROMETHEUS / "gateway_alerts.yml", PROMETHEUS / "gateway_alerts_test.yml"
    run(PROMTOOL, ["test", "rules", tests], check=True)
    assert set(re.findall(r'alertname="(\w+)"', tests.read_text())) == set(re.findall(r"alert: (\w+)", rules.read_text()))
    assert metrics_in(rules.read_text()) <= metrics_in((ROOT / "src" / "gateway" / "monitoring.cpp").read_text())


def test_the_runbook_has_an_entry_for_every_alarm_and_alert():
    entries = re.findall(r"^### (\w+)\n.", (DOCS / "runbook.md").read_text(), re.MULTILINE)
    assert sorted(entries) == sorted(ALERTS | alarms())


def test_every_alarm_has_a_test_in_which_it_begins_and_ends():
    files = [file for pattern in ("*_test.cpp", "test_*.py") for file in (ROOT / "tests").rglob(pattern)]
    tested = {name for file in files for name in re.findall(r'\bbegins_and_ends\(\s*"(\w+)"', file.read_text())}
    assert tested == alarms()


def test_every_alert_has_a_test_in_which_it_fires_and_later_does_not():
    ended = set()
    for test in yaml.safe_load((PROMETHEUS / "alerts_test.yml").read_text())["tests"]:
        looks = sorted(test.get("promql_expr_test", []), key=lambda look: int(look["eval_time"].removesuffix("m")))
        firing = [set(re.findall(r'alertname="(\w+)"', str(look["exp_samples"]))) for look in looks]
        for earlier, later in itertools.pairwise(firing):
            ended |= earlier - later
    assert ended == ALERTS


def test_the_rules_give_each_alarm_its_severity():
    matches = [names for rule in RULES for names in re.findall(r'name[=!]~"([^"]+)"', rule["expr"])]
    urgent, not_urgent, not_degraded, degraded = matches
    assert urgent == not_urgent and degraded == not_degraded and set(degraded.split("|")) <= alarms("ticket")
    paging = " ".join(rule["expr"] for rule in RULES if rule["labels"]["severity"] == "page")
    if_many = set(re.findall(r'name="(\w+)"} == 1\) > keelhold_tolerated_faults', paging))
    assert if_many == alarms("page_if_many")
    assert (set(urgent.split("|")) | set(re.findall(r'name="(\w+)"', paging))) - if_many == alarms("page")


def test_every_process_is_in_the_metrics_and_in_the_log(new_cluster):
    cluster = new_cluster(drill=True)
    with Console(cluster) as console:
        load = cluster.start_load()
        wait_until("there is evidence",
                   lambda: cluster.run("attack", "--seat", "leader", "equivocate", check=False)
                   and "keelhold_evidence" in console.fetch("metrics"), interval_s=2)
        answered = load.finish()["answered"]
        cluster.wait_until_whole()
        seat = cluster.seat(0)
        spare = next(host for host in seat["hosts"] if host["role"] == "replica" and host["host"] != seat["host"])
        named = metrics_in(" ".join(rule["expr"] for rule in RULES))
        documented = metrics_in((DOCS / "monitoring.md").read_text().split("## Metrics")[1].split("\n## ")[0])

        def page_with_everything():
            page = console.fetch("metrics")
            return 'keelhold_alarm{seat="0",name="host_silent"} 1' in page and documented <= metrics_in(page) and page

        with paused([Process.of(spare["agent_pid"])]):
            page = wait_until("every documented metric is exported", page_with_everything)
        assert f'keelhold_agent_up{{seat="0",host="{spare["host"]}"}} 0' in page
        assert named <= metrics_in(page)
        assert set(re.findall(r"^# TYPE (\w+)", page, re.MULTILINE)) == documented
        run(PROMTOOL, ["check", "metrics"], check=True, input=page)

        metrics = console.metrics()
        assert metrics['keelhold_window_of_vulnerability_seconds{seat="0"}'] == 20 * 60 + 4
        assert 0 < metrics["keelhold_journal_entries_total"] <= cluster.position()
        timed = sum(value for series, value in metrics.items() if series.startswith("keelhold_door_wait_seconds_count"))
        assert 0 < timed <= 4 * answered
        for process in ("warden", "agent", "replica", "vault", "door"):
            prefix = f'keelhold_process_resident_bytes{{seat="0",process="{process}"'
            assert any(value > 1e6 for series, value in metrics.items() if series.startswith(prefix)), process

    def alarm_lines():
        return [line["level"] for line in map(json.loads, cluster.log(0).splitlines()) if line.get("alarm") == "host_silent"]

    wait_until("the alarm and its end are logged", lambda: alarm_lines()[-2:] == ["warning", "info"])
    lines = [json.loads(line) for line in cluster.log(0).splitlines()]
    assert all({"time", "level", "message"} <= line.keys() and line["seat"] == 0 for line in lines)
    assert {line["process"] for line in lines} == {"warden", "agent", "replica", "vault", "door"}
