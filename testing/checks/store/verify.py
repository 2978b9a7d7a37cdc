"""Hands the record to Porcupine."""

import json
import subprocess

from ..record import Report
from ..rig.process import go_tool


def calls_of(events, clock_error):
    """Pairs each write with its reply. Each call is widened by how far the clocks may differ."""
    replies = {event["call"]: event for event in events if event["event"] == "response"}
    for event in events:
        if event["event"] == "get":
            verb, outcome, began, ended = "get", "ok", event["began"], event["at"]
        elif event["event"] == "request":
            reply = replies.get(event["call"], {"outcome": "unknown", "at": event["at"]})
            verb, outcome, began, ended = event["verb"], reply["outcome"], event["at"], reply["at"]
        else:
            continue
        times = {"began": int(began * 1e6), "ended": int((ended + clock_error) * 1e6)}
        yield dict(key=event["key"], verb=verb, value=event["value"], outcome=outcome, **times)


def verify(events, clock_error=0.0):
    report = Report()
    report.count_faults(events)
    calls = list(calls_of(events, clock_error))
    report.figures.update(f"{call['verb']} {call['outcome']}" for call in calls)
    report.figures.update(calls=len(calls), keys=len({call["key"] for call in calls}))
    # A refused write had no effect. If its value is ever read, no order explains that.
    history = "".join(json.dumps(call) + "\n" for call in calls if call["outcome"] != "refused")
    verdict = json.loads(subprocess.check_output([go_tool("linearizable")], input=history.encode()))
    for key in sorted(verdict["Illegal"]):
        report.violated("linearizable", f"no order explains the calls on {key}")
    report.doubts += [f"Porcupine ran out of time on {key}" for key in verdict["Unknown"]]
    if not report.figures["create ok"] or not report.figures["get ok"]:
        report.doubts.append("the store took no writes, or answered no reads")
    return report
