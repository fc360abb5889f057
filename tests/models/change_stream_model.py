"""An exhaustive search of the change stream's protocol, for two keys and one partition.

Each shard is one replicated state machine, so Raft is not modelled. A shipment stays deliverable
forever, and so does its acknowledgment, which covers loss, duplication, reordering and deposed
leaders. Every command carries an arbitrary wall time. A Scenario bounds each kind of event, and a
Defect replaces one rule of the protocol with a plausible wrong one.

A write's number is also the value that it writes. See journal/change-stream.md for the design.
"""

from collections import deque
from collections.abc import Iterator
from enum import Enum, auto
from operator import attrgetter
from typing import NamedTuple, TypeVar

KEYS = (0, 1)
T = TypeVar("T")
Version = tuple[int, int]  # The commit time and a counter.
Histories = tuple[tuple[int, ...], ...]  # The committed writes of each key.


class Defect(Enum):
    NONE = auto()
    ABORT_IS_RECORDED = auto()
    NO_WATERMARK = auto()
    MERGE_KEEPS_LEFT_SEQUENCE = auto()
    SHIPMENT_DIVIDES_EQUAL_SEQUENCES = auto()
    MERGE_KEEPS_LEFT_CLOCK = auto()
    CLOCK_FOLLOWS_WALL_TIME = auto()
    RESOLVED_TIME_IGNORES_INTENTS = auto()
    RESOLVED_TIME_IGNORES_UNSHIPPED_RECORDS = auto()
    PREVIOUS_VALUE_IS_ONLY_OBSERVED = auto()
    ADVANCE_OVERLAPS_ADVANCE = auto()
    OBSERVATION_OVERLAPS_CONFIGURATION = auto()
    RETAIN_REPLIES_AFTER_ONE_SHARD = auto()
    MERGE_KEEPS_LEFT_RETENTION = auto()
    NOW_IS_A_COMMIT_TIME = auto()
    EXPIRED_CURSOR_SKIPS_AHEAD = auto()
    RECOVERY_KEEPS_LINEAGE = auto()
    RECOVERY_KEEPS_EPOCH = auto()
    TRIMMED_SEQUENCE_IS_IGNORED = auto()


class Scenario(NamedTuple):
    written_keys: tuple[int, ...] = KEYS
    write_count: int = 2
    shipment_count: int = 2
    wall_times: tuple[int, ...] = (1,)
    range_change_count: int = 0
    has_intents: bool = False
    has_partial_shipments: bool = False
    max_unapplied_count: int = 0  # Zero applies each command when it is proposed.
    advance_count: int = 0
    starts_recording: bool = True
    starts_with_cursor: bool = True
    has_expiry: bool = False
    has_recovery: bool = False


class Record(NamedTuple):
    key: int
    write: int
    version: Version


class Command(NamedTuple):
    name: str
    wall_time: int = 0
    key: int = 0
    write: int = 0
    observed_value: int = 0


class Shard(NamedTuple):
    keys: tuple[int, ...]
    is_recording: bool
    clock: Version = (0, 0)
    sequence: int = 0
    lineage: int = 0
    trimmed_sequence: int = 0
    outbox: tuple[tuple[int, Record], ...] = ()
    intents: frozenset[Record] = frozenset()  # The version of an unrecorded one is (0, 0).
    unapplied: tuple[Command, ...] = ()
    # The keys that were updated since the last Advance command, and in the interval before it.
    recent_keys: frozenset[int] = frozenset()
    older_keys: frozenset[int] = frozenset()


class Shipment(NamedTuple):
    keys: tuple[int, ...]
    lineage: int
    trimmed_sequence: int
    last_sequence: int
    resolved_time: int
    entries: tuple[tuple[int, Record], ...]


class Source(NamedTuple):
    lineage: int = 0
    watermark: int = 0
    resolved_time: int = 0


class Partition(NamedTuple):
    epoch: int = 0
    sources: tuple[Source, ...] = (Source(), Source())
    records: tuple[Record, ...] = ()
    dropped_count: int = 0


class Cursor(NamedTuple):
    epoch: int = 0
    position: int = 0
    min_time: int = 0
    first_required_write: int = 1


class State(NamedTuple):
    shards: tuple[Shard, ...]
    cursor: Cursor | None
    is_retained: bool  # CHANGES.RETAIN has replied.
    configured_keys: frozenset[int] = frozenset()  # Those whose shards have answered it.
    partition: Partition = Partition()
    shipments: frozenset[Shipment] = frozenset()
    acknowledged: frozenset[Shipment] = frozenset()
    histories: Histories = ((), ())
    lost_histories: Histories = ((), ())
    backup: tuple[tuple[Shard, ...], Histories] | Partition | None = None
    has_recovered: bool = False
    write_count: int = 0
    range_change_count: int = 0
    advance_count: int = 0
    violation: str = ""


def replace_element(elements: tuple[T, ...], index: int, element: T) -> tuple[T, ...]:
    return (*elements[:index], element, *elements[index + 1 :])


def get_value(state: State, key: int) -> int:
    return state.histories[key][-1] if state.histories[key] else 0


def replace_shard(state: State, shard: Shard) -> State:
    shards = tuple(shard if other.keys == shard.keys else other for other in state.shards)
    return state._replace(shards=shards)


def add_record(shard: Shard, record: Record) -> Shard:
    sequence = shard.sequence + 1
    return shard._replace(sequence=sequence, outbox=(*shard.outbox, (sequence, record)))


def commit_write(state: State, shard: Shard, record: Record) -> State:
    history = (*state.histories[record.key], record.write)
    state = state._replace(histories=replace_element(state.histories, record.key, history))
    return replace_shard(state, add_record(shard, record) if record.version[0] else shard)


def is_contiguous_part(writes: tuple[int, ...], history: tuple[int, ...], first: int) -> bool:
    """Whether `writes` is a run of `history` that starts no later than write `first`."""
    if not writes:
        return True
    start = history.index(writes[0]) if writes[0] in history else len(history)
    skips_write = any(write >= first for write in history[:start])
    return history[start : start + len(writes)] == writes and not skips_write


class Model:
    def __init__(self, scenario: Scenario, defect: Defect = Defect.NONE):
        self.scenario = scenario
        self.defect = defect

    def find_violation(self) -> tuple[str, int]:
        """Returns the first violation, or an empty string, and the number of visited states."""
        scenario = self.scenario
        cursor = Cursor() if scenario.starts_with_cursor else None
        shard = Shard(KEYS, scenario.starts_recording)
        queue = deque([State((shard,), cursor, scenario.starts_recording)])
        visited = set(queue)
        while queue:
            state = queue.popleft()
            if violation := state.violation or self.check_cursor(state):
                return violation, len(visited)
            for successor in self.list_successors(state):
                if successor not in visited:
                    visited.add(successor)
                    queue.append(successor)
        return "", len(visited)

    def check_cursor(self, state: State) -> str:
        cursor, partition = state.cursor, state.partition
        if cursor is None or cursor.epoch != partition.epoch:
            return ""
        is_expired = cursor.position < partition.dropped_count
        if is_expired and self.defect != Defect.EXPIRED_CURSOR_SKIPS_AHEAD:
            return ""
        records = partition.records[max(cursor.position, partition.dropped_count) :]
        for shard in state.shards:
            for key in shard.keys:
                selected = [r for r in records if r.key == key and r.version[0] >= cursor.min_time]
                if [r.version for r in selected] != sorted({r.version for r in selected}):
                    return f"the versions of key {key} do not increase: {selected}"
                writes = tuple(record.write for record in selected)
                if violation := self.check_writes(state, shard, key, writes):
                    return violation
        return ""

    def check_writes(self, state: State, shard: Shard, key: int, writes: tuple[int, ...]) -> str:
        assert state.cursor is not None
        first = state.cursor.first_required_write
        history = state.histories[key]
        source = state.partition.sources[key]
        # Until the partition hears from a recovered shard, its records are of the lost history.
        if source.lineage != shard.lineage:
            is_valid = is_contiguous_part(writes, state.lost_histories[key], first)
            return "" if is_valid else f"key {key} has changes {writes} of no history"
        if not is_contiguous_part(writes, history, first):
            return f"key {key} has changes {writes}, but history {history}"
        # The next shipment ends this cursor.
        if source.watermark < shard.trimmed_sequence and self.checks_trimmed_sequence():
            return ""
        pending = [record.write for number, record in shard.outbox if number > source.watermark]
        missing = [
            write for write in history if write >= first and write not in (*writes, *pending)
        ]
        return f"writes {missing} of key {key} are lost" if missing else ""

    def checks_trimmed_sequence(self) -> bool:
        return self.defect != Defect.TRIMMED_SEQUENCE_IS_IGNORED

    def list_successors(self, state: State) -> Iterator[State]:
        for shard in state.shards:
            yield from self.list_proposals(state, shard)
            if shard.unapplied:
                rest = shard._replace(unapplied=shard.unapplied[1:])
                yield from self.apply_command(state, rest, shard.unapplied[0])
            yield from self.list_decisions(state, shard)
            if shard.is_recording:
                yield from self.list_shipments(state, shard)
                yield from self.list_trims(state, shard)
        for shipment in state.shipments:
            yield self.apply_shipment(state, shipment)
        yield from self.list_range_changes(state)
        yield from self.list_consumer_events(state)
        if self.scenario.has_recovery and not state.has_recovered:
            yield from self.list_recoveries(state)

    # The shards.

    def list_proposals(self, state: State, shard: Shard) -> Iterator[State]:
        scenario = self.scenario
        if shard.unapplied and len(shard.unapplied) == scenario.max_unapplied_count:
            return
        names = {command.name for command in shard.unapplied}
        if not state.is_retained and "configure" not in names:
            yield from self.propose_command(state, shard, Command("configure"))
        can_advance = "advance" not in names or self.defect == Defect.ADVANCE_OVERLAPS_ADVANCE
        if shard.is_recording and can_advance and state.advance_count < scenario.advance_count:
            counted = state._replace(advance_count=state.advance_count + 1)
            for wall_time in scenario.wall_times:
                yield from self.propose_command(counted, shard, Command("advance", wall_time))
        if "configure" in names and self.defect != Defect.OBSERVATION_OVERLAPS_CONFIGURATION:
            return
        if state.write_count == scenario.write_count:
            return
        counted = state._replace(write_count=state.write_count + 1)
        busy_keys = {intent.key for intent in shard.intents}
        for key in set(shard.keys) & set(scenario.written_keys) - busy_keys:
            for wall_time in scenario.wall_times:
                write = Command("write", wall_time, key, counted.write_count, get_value(state, key))
                yield from self.propose_command(counted, shard, write)

    def propose_command(self, state: State, shard: Shard, command: Command) -> Iterator[State]:
        if self.scenario.max_unapplied_count == 0:
            yield from self.apply_command(state, shard, command)
        else:
            yield replace_shard(state, shard._replace(unapplied=(*shard.unapplied, command)))

    def apply_command(self, state: State, shard: Shard, command: Command) -> Iterator[State]:
        if command.name == "configure":
            state = state._replace(configured_keys=state.configured_keys | set(shard.keys))
            yield replace_shard(state, shard._replace(is_recording=True))
            return
        clock = max(shard.clock, (command.wall_time, 0))
        if self.defect == Defect.CLOCK_FOLLOWS_WALL_TIME:
            clock = (command.wall_time, shard.clock[1])
        if command.name == "advance":
            advanced = shard._replace(recent_keys=frozenset(), older_keys=shard.recent_keys)
            yield replace_shard(state, advanced._replace(clock=clock))
            return
        if shard.is_recording:
            shard = shard._replace(clock=(clock[0], clock[1] + 1))
        record = Record(command.key, command.write, shard.clock if shard.is_recording else (0, 0))
        if self.scenario.has_intents:
            yield replace_shard(state, shard._replace(intents=shard.intents | {record}))
            return
        if shard.is_recording and self.scenario.max_unapplied_count > 0:
            state = self.check_previous_value(state, shard, command)
            shard = shard._replace(recent_keys=shard.recent_keys | {command.key})
        yield commit_write(state, shard, record)

    def check_previous_value(self, state: State, shard: Shard, command: Command) -> State:
        """Apply reads no row. It knows a value only if it is recent, or from the observation."""
        is_recent = command.key in shard.recent_keys | shard.older_keys
        if is_recent and self.defect != Defect.PREVIOUS_VALUE_IS_ONLY_OBSERVED:
            return state
        if command.observed_value == get_value(state, command.key):
            return state
        return state._replace(violation=f"write {command.write} has a stale previous value")

    def list_decisions(self, state: State, shard: Shard) -> Iterator[State]:
        for intent in shard.intents:
            decided = shard._replace(intents=shard.intents - {intent})
            yield commit_write(state, decided, intent)
            is_recorded = self.defect == Defect.ABORT_IS_RECORDED
            yield replace_shard(state, add_record(decided, intent) if is_recorded else decided)

    def list_shipments(self, state: State, shard: Shard) -> Iterator[State]:
        if len(state.shipments) == self.scenario.shipment_count:
            return
        outbox = shard.outbox
        open_versions = [shard.clock]
        if self.defect != Defect.RESOLVED_TIME_IGNORES_INTENTS:
            open_versions += [intent.version for intent in shard.intents if intent.version[0]]
        partial_counts = range(1, len(outbox)) if self.scenario.has_partial_shipments else ()
        for count in (*partial_counts, len(outbox)):
            last_sequence = shard.sequence if count == len(outbox) else outbox[count - 1][0]
            divides_sequence = count < len(outbox) and outbox[count][0] == last_sequence
            if divides_sequence and self.defect != Defect.SHIPMENT_DIVIDES_EQUAL_SEQUENCES:
                continue
            versions = list(open_versions)
            if self.defect != Defect.RESOLVED_TIME_IGNORES_UNSHIPPED_RECORDS:
                versions += [record.version for _, record in outbox[count:]]
            resolved_time = max(min(versions)[0] - 1, 0)
            shipment = Shipment(
                shard.keys,
                shard.lineage,
                shard.trimmed_sequence,
                last_sequence,
                resolved_time,
                outbox[:count],
            )
            yield state._replace(shipments=state.shipments | {shipment})

    def list_trims(self, state: State, shard: Shard) -> Iterator[State]:
        for shipment in state.acknowledged:
            if (shipment.keys, shipment.lineage) != (shard.keys, shard.lineage):
                continue
            sequence = max(shard.trimmed_sequence, shipment.last_sequence)
            outbox = tuple(entry for entry in shard.outbox if entry[0] > sequence)
            yield replace_shard(state, shard._replace(trimmed_sequence=sequence, outbox=outbox))

    def list_range_changes(self, state: State) -> Iterator[State]:
        if state.range_change_count == self.scenario.range_change_count:
            return
        state = state._replace(range_change_count=state.range_change_count + 1)
        if len(state.shards) == 2:
            yield state._replace(shards=(self.merge_shards(*state.shards),))
            return
        [shard] = state.shards
        halves = (
            shard._replace(
                keys=(key,),
                outbox=tuple(entry for entry in shard.outbox if entry[1].key == key),
                intents=frozenset(intent for intent in shard.intents if intent.key == key),
            )
            for key in KEYS
        )
        yield state._replace(shards=tuple(halves))

    def merge_shards(self, left: Shard, right: Shard) -> Shard:
        def choose_source(defect: Defect, field: str) -> Shard:
            return left if self.defect == defect else max(left, right, key=attrgetter(field))

        return Shard(
            KEYS,
            choose_source(Defect.MERGE_KEEPS_LEFT_RETENTION, "is_recording").is_recording,
            choose_source(Defect.MERGE_KEEPS_LEFT_CLOCK, "clock").clock,
            choose_source(Defect.MERGE_KEEPS_LEFT_SEQUENCE, "sequence").sequence,
            left.lineage,
            min(left.trimmed_sequence, right.trimmed_sequence),
            tuple(sorted(left.outbox + right.outbox)),
            left.intents | right.intents,
        )

    # The partition and its consumer.

    def apply_shipment(self, state: State, shipment: Shipment) -> State:
        partition = state.partition
        sources = list(partition.sources)
        for key in shipment.keys:
            has_gap = sources[key].watermark < shipment.trimmed_sequence
            has_gap &= self.checks_trimmed_sequence()
            if has_gap or sources[key].lineage != shipment.lineage:
                sources[key] = Source(shipment.lineage, shipment.trimmed_sequence)
                partition = self.start_epoch(state, partition)
        resolved_time = min(source.resolved_time for source in sources)
        records = tuple(
            record
            for sequence, record in shipment.entries
            if sequence > sources[record.key].watermark or self.defect == Defect.NO_WATERMARK
        )
        if any(record.version[0] <= resolved_time for record in records):
            return state._replace(violation=f"{records} follow the resolved time {resolved_time}")
        for key in shipment.keys:
            sources[key] = Source(
                shipment.lineage,
                max(sources[key].watermark, shipment.last_sequence),
                max(sources[key].resolved_time, shipment.resolved_time),
            )
        return state._replace(
            partition=partition._replace(
                sources=tuple(sources), records=partition.records + records
            ),
            acknowledged=state.acknowledged | {shipment},
        )

    def start_epoch(self, state: State, partition: Partition) -> Partition:
        """Epochs only need to differ from the cursor's, which keeps the search finite."""
        return Partition(0 if state.cursor is None else state.cursor.epoch + 1, partition.sources)

    def list_consumer_events(self, state: State) -> Iterator[State]:
        partition = state.partition
        required_count = 1 if self.defect == Defect.RETAIN_REPLIES_AFTER_ONE_SHARD else len(KEYS)
        if len(state.configured_keys) >= required_count:
            yield state._replace(is_retained=True)
        if state.cursor is None and state.is_retained:
            cursor = Cursor(partition.epoch, len(partition.records), 0, state.write_count + 1)
            if self.defect == Defect.NOW_IS_A_COMMIT_TIME:
                cursor = cursor._replace(position=0, min_time=max(self.scenario.wall_times))
            yield state._replace(cursor=cursor)
        if self.scenario.has_expiry and partition.dropped_count < len(partition.records):
            dropped_count = partition.dropped_count + 1
            yield state._replace(partition=partition._replace(dropped_count=dropped_count))

    def list_recoveries(self, state: State) -> Iterator[State]:
        """The shards or the partition return to an earlier state, once."""
        backup = state.backup
        if backup is None:
            yield state._replace(backup=(state.shards, state.histories))
            yield state._replace(backup=state.partition)
            return
        state = state._replace(backup=None, has_recovered=True)
        if isinstance(backup, Partition):
            keeps_epoch = self.defect == Defect.RECOVERY_KEEPS_EPOCH
            yield state._replace(
                partition=backup if keeps_epoch else self.start_epoch(state, backup)
            )
            return
        shards, histories = backup
        lineage = 0 if self.defect == Defect.RECOVERY_KEEPS_LINEAGE else 1
        yield state._replace(
            shards=tuple(
                shard._replace(lineage=lineage, outbox=(), trimmed_sequence=shard.sequence)
                for shard in shards
            ),
            histories=histories,
            lost_histories=state.histories,
        )
