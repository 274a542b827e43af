"""Counts the checks made for each promise, and keeps the descriptions of those that failed."""

from collections import Counter

TOPICS = {
    "1": "acknowledged writes survive",
    "2": "flushes survive",
    "3": "reads are linearizable",
    "4": "a notice, and no late acknowledgement",
    "4t": "the notice comes within 50 ms",
    "5": "the dead are fenced",
    "6": "a minority refuses",
    "7": "the domain is exact",
    "8": "programs see their own memory",
    "9": "old disks catch up",
    "10": "service resumes, and waits say why",
    "regions": "untaint, reset and lost regions",
    "tenants": "isolation and quotas",
    "interface": "JSON fields and exit statuses",
}
# What the pages on the pool, on moves and on failures add. Only `audit-together.py` checks these.
FURTHER_TOPICS = {
    "pool": "a pool's size is never passed",
    "floors": "a floor is kept",
    "once": "a service never runs twice",
    "forward": "a moved program never goes back",
    "spared": "short cuts and loss kill nothing",
}
SHOWN = 6


class Scorecard:
    def __init__(self, scenario: str) -> None:
        self.scenario = scenario
        self.checks: Counter[str] = Counter()
        self.failures: dict[str, list[str]] = {}
        self.seen: Counter[str] = Counter()
        self.notices_ms: list[float] = []

    def check(self, topic: str, kept: object, complaint: str) -> None:
        self.tally(topic, 1, [] if kept else [complaint])

    def tally(self, topic: str, checks: int, complaints: list[str]) -> None:
        self.checks[topic] += checks
        for complaint in complaints:
            self.failures.setdefault(topic, []).append(f"{self.scenario}: {complaint}")

    def absorb(self, other: "Scorecard") -> None:
        self.checks += other.checks
        self.seen += other.seen
        self.notices_ms += other.notices_ms
        for topic, complaints in other.failures.items():
            self.failures.setdefault(topic, []).extend(complaints)

    def report(self, only_tested: bool = False) -> str:
        lines = []
        for topic, text in (TOPICS | FURTHER_TOPICS).items():
            if (only_tested or topic in FURTHER_TOPICS) and not self.checks[topic]:
                continue
            failed = self.failures.get(topic, [])
            verdict = f"BROKEN {len(failed)}" if failed else "kept" if self.checks[topic] else "untested"
            lines.append(f"{topic:>9}  {text:<40}{verdict:<12}{self.checks[topic]:>8} checks")
            lines += [f"{'':>11}{complaint}" for complaint in failed[:SHOWN]]
        if self.notices_ms:
            lines.append(f"longest notice: {max(self.notices_ms):.1f} ms")
        lines.append(", ".join(f"{what}: {count}" for what, count in sorted(self.seen.items())))
        return "\n".join(lines)
