"""The files of one run, and the model of one partition key."""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from datetime import datetime


def read_lines(path):
    with open(path) as file:
        return [json.loads(line) for line in file if line.endswith("\n")]


def parse_micros(text):
    return round(datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp() * 1_000_000)


def convert_row(row):
    """Returns (a, b, event time in milliseconds)."""
    at = row.get("at")
    return row.get("a"), row.get("b"), parse_micros(at) // 1000 if isinstance(at, str) else at


def convert_rows(rows):
    return {row["s"]: convert_row(row) for row in rows}


def group_rows(rows):
    keys = defaultdict(dict)
    for row in rows:
        keys[row["k"]][row["s"]] = convert_row(row)
    return keys


@dataclass(slots=True)
class Change:
    """An entry of the feed or of a loss export. The effect is (first sort key, exclusive end or None, row or None)."""
    partition: int
    position: int
    version: int
    effect: tuple


def convert_change(line):
    operation = line["operation"].lower()
    if "range" in operation:
        bounds = line.get("range") or line
        effect = bounds["from"][0], bounds["to"][0], None
    else:
        effect = line["row"]["s"], None, convert_row(line["row"]) if operation == "put" else None
    return Change(line["partition"], line["position"], line["version"], effect)


@dataclass(slots=True, eq=False)
class Operation:
    id: str
    path: str
    mutations: list
    start: int
    end: int
    status: str
    receipt: dict = None
    rows: list = None
    detail: str = None
    stale: bool = False
    loss_epoch: int = None

    def __repr__(self):
        return (f"{self.id} {self.path} [{self.start}, {self.end}] {self.status} receipt={self.receipt} "
                f"{[tuple(m.values()) for m in self.mutations]} rows={self.rows and convert_rows(self.rows)} {self.detail or ''}")


class State:
    """The rows and tombstones of one partition key. Immutable."""
    __slots__ = ["cells", "rows"]

    def __init__(self, cells=None):
        self.cells = cells or {}
        self.rows = {s: row for s, (_, row) in self.cells.items() if row}

    def apply_change(self, change):
        """Applies the change unless its version is below the stored one."""
        first, end, row = change.effect
        cells = dict(self.cells)
        for s in [first] if end is None else range(first, end):
            version = cells.get(s, (-1, None))[0]
            if change.version > version or (change.version == version and end is None):
                cells[s] = change.version, row
        return State(cells)

    def satisfies_conditions(self, mutations):
        for mutation in mutations:
            row, condition = self.rows.get(mutation["sortKey"]), mutation["condition"]
            if condition and not (row is None if condition == "absent" else row and condition in ("exists", row[0])):
                return False
        return True

    def predict_effects(self, mutations):
        effects = set()
        for mutation in mutations:
            s, kind, row = mutation["sortKey"], mutation["kind"], convert_row(mutation["columns"])
            if kind == "patch":
                row = tuple(new or old for new, old in zip(row, self.rows.get(s, (None,) * 3)))
            effects.add((s, mutation["end"] if kind == "range" else None, row if kind in ("put", "patch") else None))
        return effects


@dataclass(slots=True)
class Step:
    """A state of a key, which has come about between start and end."""
    state: State
    operation: Operation = None
    start: float = -math.inf
    end: float = math.inf
    position: int = 0
    is_lost: bool = False
    is_certain: bool = True


@dataclass
class KeyHistory:
    writes: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    changes: list = field(default_factory=list)
    lost_changes: dict = field(default_factory=lambda: defaultdict(list))
    copied_changes: list = field(default_factory=list)
    has_lost_update: bool = False


class History:
    def __init__(self, directory):
        self.directory = directory
        self.events = defaultdict(list)
        for event in read_lines(directory / "events.jsonl"):
            self.events[event["type"]].append(event)
        self.keys = defaultdict(KeyHistory)
        self.feeds = defaultdict(list)
        self.feed_errors = []
        self.loss_notice_times = {}
        self.client_lost_receipts = None
        for line in read_lines(directory / "history.jsonl"):
            self.add_line(line)
        for load in self.events["load"]:
            for row in read_lines(directory / f"{load['id']}.jsonl"):
                mutation = {"kind": "put", "sortKey": row["s"], "columns": row, "condition": None}
                self.keys[load["table"], row["k"]].writes.append(Operation(
                    row["a"], "load", [mutation], load["start"], load["end"], "ok", {"version": parse_micros(load["asOf"])}))
        for event in self.events["lossReport"]:
            epoch = event["report"]["epoch"]
            for line in sorted(read_lines(directory / f"lost-{epoch}.jsonl"), key=lambda line: line["position"]):
                key = self.keys[line["table"], line["row"]["k"]]
                key.lost_changes[epoch].append(convert_change(line))
                key.has_lost_update |= bool(line.get("update"))
        self.exports = {path.stem: group_rows(read_lines(path)) for pattern in ["final-*", "upgraded-*", "re*.jsonl", "static.jsonl"]
                        for path in directory.glob(pattern)}

    def add_line(self, line):
        if line["type"] == "request":
            request, outcome = line["request"], line["outcome"]
            key = self.keys[request["table"], request["key"]]
            operation = Operation(request["id"], line["path"], request["mutations"], line["start"], line["end"], outcome["status"],
                                  outcome["receipt"], outcome["rows"], outcome["detail"], request["stale"])
            (key.writes if request["mutations"] else key.reads).append(operation)
        elif line["type"] == "page":
            for entry in line["changes"]:
                key, change = self.keys[line["table"], entry["row"]["k"]], convert_change(entry)
                (key.changes if line["start"] == "oldest" else key.copied_changes).append(change)
                self.feeds[line["table"], line["start"]].append(change)
        elif line["type"] == "feedError":
            self.feed_errors.append(line)
            if line.get("restarts"):
                self.feeds.pop((line["table"], "copy"), None)
                for (table, _), key in self.keys.items():
                    if table == line["table"]:
                        key.copied_changes.clear()
        elif line["type"] == "lossNotice":
            self.loss_notice_times.setdefault((line["client"], line["epoch"]), line["time"])
        else:
            self.client_lost_receipts = line["receipts"]
