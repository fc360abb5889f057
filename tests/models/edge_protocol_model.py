"""A model of the edge protocol with blind apply, conditions, guards and degree limits.

A shard is a log, the state that applying it yields, and the volatile state of its leader. Messages
are reordered, delayed and duplicated. A leader fails with any prefix of its proposals committed,
and can finish its checks after it was deposed. Shards split and merge. The model has no expiry and
no timeout, so every deadlock remains visible. See journal/conditional-writes.md.
"""

from __future__ import annotations

import enum
import math
import random
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from typing import NamedTuple


class Defect(enum.Enum):
    """A deliberate deviation from the protocol."""

    NONE = enum.auto()
    NO_REVERSE_FENCE = enum.auto()  # A new leader undoes a conditional intent by itself.
    NO_FORWARD_FENCE = enum.auto()  # It vetoes an unprepared one only at the reverse link.
    COMMIT_INHERITED_INTENT = enum.auto()  # It commits one that it has not checked.
    PREPARE_BEFORE_CHECK = enum.auto()
    CHECK_BEFORE_INTENT = enum.auto()
    IGNORE_UNDECIDED_GUARD = enum.auto()
    IGNORE_LATER_GUARD = enum.auto()  # Only if that intent is being checked and has a later rank.
    WAIT_FOR_EVERY_GUARD = enum.auto()
    IGNORE_UNDECIDED_LINKS = enum.auto()
    COUNT_LATER_LINKS = enum.auto()
    COUNT_BELOW_WATERMARK = enum.auto()  # A shard counts while it can still assign lower versions.
    UNRECORDED_REJECTION = enum.auto()


class Outcome(enum.Enum):
    APPLIED = enum.auto()
    UNCHANGED = enum.auto()
    REJECTED = enum.auto()
    ABORTED = enum.auto()  # The sender repeats the write with a new request ID.
    BUSY = enum.auto()  # The sender repeats the same request.


class Edge(NamedTuple):
    list_name: str
    target: int


# The unit of placement. Each list has two parts of its index, its links and their reverse links.
Section = tuple[str, str]
SECTION_NAMES = ("index0", "index1", "forward", "reverse")


def get_index_section(edge: Edge) -> Section:
    return (edge.list_name, f"index{edge.target % 2}")


@dataclass(frozen=True)
class Write:
    edge: Edge
    is_add: bool = True
    time: int = 1
    properties: str = ""
    mode: str = ""  # NX, XX or IFTIME.
    guards: tuple[tuple[Edge, bool], ...] = ()  # Each edge with its required presence.
    max_degree: int | None = None

    def needs_check(self) -> bool:
        return bool(self.guards) or self.max_degree is not None


@dataclass(eq=False)
class Call:
    """One write of a client."""

    write: Write
    start_index: int  # In Cluster.history.
    end_index: int = 0
    attempt: int = 0
    outcome: Outcome | None = None
    effect_count: int = 0


Request = tuple[Call, int]


@dataclass(eq=False)
class Intent:
    edge: Edge
    version: int
    time: int
    is_add: bool
    request: Request
    has_index: bool = True
    has_link: bool = False
    is_prepared: bool = False
    is_conditional: bool = False
    # Volatile.
    is_checking: bool = False
    is_committed: bool = False

    def get_rank(self) -> tuple[int, Edge]:
        return (self.version, self.edge)


@dataclass(eq=False)
class Shard:
    clock: int
    watermark: int = 0
    intents: list[Intent] = field(default_factory=list)
    outcomes: dict[Request, Outcome] = field(default_factory=dict)
    fences: dict[tuple[str, Edge, int], bool] = field(default_factory=dict)  # True if admitted.
    # Each receives whether its proposer still serves.
    proposals: list[Callable[[bool], None]] = field(default_factory=list)

    def find_index_intent(self, edge: Edge) -> Intent | None:
        return next((each for each in self.intents if each.edge == edge and each.has_index), None)


# Returns True if it must wait.
Message = Callable[[], bool | None]
Client = Iterator[Write]


class ViolationError(Exception):
    pass


class Cluster:
    """Rows are global, because only the owner of a section changes them."""

    def __init__(self, seed: int, defect: Defect, list_names: list[str]) -> None:
        self.random = random.Random(seed)
        self.defect = defect
        self.index: dict[Edge, int] = {}
        self.properties: dict[Edge, str] = {}
        self.links: set[tuple[Edge, int]] = set()
        self.reverse_links: dict[Edge, int] = {}  # The commit point, and so the true state.
        self.history: list[dict[Edge, int]] = [{}]
        self.calls: list[Call] = []
        self.clients: dict[Call, Client] = {}
        self.messages: list[Message] = []
        self.delayed_messages: list[Message] = []
        self.blocked_messages: list[Message] = []  # Until an entry applies or a leader fails.
        self.last_steps: dict[Intent, Step] = {}  # Those that await their replies.
        self.has_faults = True
        shards = [Shard(self.random.randrange(40)) for _ in range(self.random.randint(1, 5))]
        self.owners = {
            (name, part): self.random.choice(shards)
            for name in list_names
            for part in SECTION_NAMES
        }

    def insert_edge(self, edge: Edge, time: int = 1) -> None:
        self.index[edge] = self.reverse_links[edge] = self.history[0][edge] = time
        self.links.add((edge, time))

    def list_shards(self) -> list[Shard]:
        return list(dict.fromkeys(self.owners.values()))

    def send_message(self, message: Message) -> None:
        is_slow = self.has_faults and self.random.random() < 0.1
        (self.delayed_messages if is_slow else self.messages).append(message)

    def wake_messages(self) -> None:
        self.messages += self.blocked_messages
        self.blocked_messages.clear()

    def send_request(self, message: Message) -> None:
        self.send_message(message)
        if self.has_faults and self.random.random() < 0.2:
            self.delayed_messages.append(message)

    def execute_clients(self, clients: list[Client], max_step_count: int = 5000) -> None:
        for client in clients:
            self.send_message(partial(self.start_call, client))
        fault_rate = self.random.choice([0, 0.02, 0.06, 0.15])
        step = 0
        while (step := step + 1) < max_step_count:
            self.has_faults = step < 150
            busy_shards = [shard for shard in self.list_shards() if shard.proposals]
            ready_count = len(self.messages) + len(busy_shards)
            if self.delayed_messages and (ready_count == 0 or self.random.random() < 0.03):
                self.random.shuffle(self.delayed_messages)
                self.messages.append(self.delayed_messages.pop())
            elif ready_count == 0:
                return self.check_final_state()
            elif self.has_faults and self.random.random() < fault_rate:
                self.inject_fault()
            elif (choice := self.random.randrange(ready_count)) < len(busy_shards):
                self.apply_entry(busy_shards[choice], is_serving=True)
            elif (message := self.messages.pop(choice - len(busy_shards)))():
                self.blocked_messages.append(message)
                step -= 1
        raise ViolationError("no progress")

    def check_final_state(self) -> None:
        if self.clients or any(shard.intents for shard in self.list_shards()):
            raise ViolationError("no progress")
        if self.index != self.reverse_links or self.links != set(self.index.items()):
            raise ViolationError("copies differ")
        for call in self.calls:
            is_update = call.outcome is Outcome.UNCHANGED and call.write.mode != "NX"
            if call.effect_count != (call.outcome is Outcome.APPLIED) and not (
                is_update and call.effect_count == 1
            ):
                raise ViolationError("reply contradicts the effect")

    # Clients.

    def start_call(self, client: Client) -> None:
        if (write := next(client, None)) is not None:
            call = Call(write, start_index=len(self.history) - 1)
            self.calls.append(call)
            self.clients[call] = client
            self.send_begin(call)

    def send_begin(self, call: Call) -> None:
        self.send_request(partial(self.receive_begin, (call, call.attempt)))

    def send_reply(self, request: Request, outcome: Outcome) -> None:
        self.send_message(partial(self.receive_reply, request, outcome))

    def receive_reply(self, request: Request, outcome: Outcome) -> None:
        call, attempt = request
        if call.outcome is not None or attempt != call.attempt:
            return
        if outcome in (Outcome.BUSY, Outcome.ABORTED):
            call.attempt += outcome is Outcome.ABORTED
            return self.send_begin(call)
        call.outcome, call.end_index = outcome, len(self.history)
        self.start_call(self.clients.pop(call))

    # Faults.

    def inject_fault(self) -> None:
        section = self.random.choice(list(self.owners))
        shard = self.owners[section]
        kind = self.random.choice(["failover", "failover", "split", "merge"])
        if kind == "failover":
            del shard.proposals[self.random.randint(0, len(shard.proposals)) :]
        other = self.random.choice(self.list_shards()) if kind == "merge" else shard
        for each in dict.fromkeys([shard, other]):
            self.stop_serving(each)
        if kind == "split":
            other = self.split_shard(shard, section)
        elif other is not shard:
            self.merge_shards(shard, other)
        for each in self.list_shards():
            for intent in list(each.intents):
                if each in (shard, other):
                    self.resume_intent(each, intent)
                else:
                    self.resend_step(intent)
        for call in self.clients:
            self.send_begin(call)
        self.wake_messages()

    def stop_serving(self, shard: Shard) -> None:
        while shard.proposals:
            self.apply_entry(shard, is_serving=False)
        shard.intents = [
            replace(intent, is_checking=False, is_committed=False) for intent in shard.intents
        ]

    def split_shard(self, left: Shard, section: Section) -> Shard:
        right = Shard(self.random.randrange(40), left.watermark)
        right.outcomes, right.fences = dict(left.outcomes), dict(left.fences)
        self.owners[section] = right
        intents = left.intents
        for shard in (left, right):
            parts = [
                replace(
                    each,
                    has_index=each.has_index and self.owners[get_index_section(each.edge)] is shard,
                    has_link=each.has_link and self.owners[each.edge.list_name, "forward"] is shard,
                )
                for each in intents
            ]
            shard.intents = [each for each in parts if each.has_index or each.has_link]
        return right

    def merge_shards(self, left: Shard, right: Shard) -> None:
        self.owners = {key: left if each is right else each for key, each in self.owners.items()}
        left.watermark = max(left.watermark, right.watermark)
        left.fences |= right.fences
        for request, outcome in right.outcomes.items():
            if left.outcomes.get(request) is not Outcome.ABORTED:
                left.outcomes[request] = outcome
        for intent in right.intents:
            self.add_intent(left, intent)

    # Apply. It reads no row.

    def apply_entry(self, shard: Shard, is_serving: bool) -> None:
        shard.clock += self.random.randint(1, 3)
        shard.watermark = max(shard.watermark, shard.clock)
        shard.proposals.pop(0)(is_serving)
        self.wake_messages()

    def add_intent(self, shard: Shard, intent: Intent) -> Intent:
        for other in shard.intents:
            if other.get_rank() == intent.get_rank():
                other.has_index |= intent.has_index
                other.has_link |= intent.has_link
                other.is_prepared |= intent.is_prepared
                other.is_conditional |= intent.is_conditional
                return other
        shard.intents.append(intent)
        return intent

    def log_intent(self, shard: Shard, intent: Intent) -> Intent:
        self.write_records(intent, intent.is_add)
        shard.intents = [
            each
            for each in shard.intents
            if each.has_index or (each.edge, each.time) != (intent.edge, intent.time)
        ]
        shard.watermark = max(shard.watermark, intent.version)
        return self.add_intent(shard, intent)

    def write_records(self, intent: Intent, is_present: bool) -> None:
        if intent.has_index and is_present:
            self.index[intent.edge] = intent.time
        elif intent.has_index:
            self.index.pop(intent.edge, None)
        if intent.has_link:
            (self.links.add if is_present else self.links.discard)((intent.edge, intent.time))

    def apply_begin(
        self, shard: Shard, request: Request, stored_time: int | None, is_serving: bool
    ) -> None:
        call = request[0]
        write = call.write
        outcome = shard.outcomes.get(request)
        if shard.find_index_intent(write.edge):
            outcome = Outcome.BUSY
        elif outcome is not None:
            pass
        elif (write.mode == "XX" and stored_time is None) or (
            write.mode == "IFTIME" and stored_time != write.time
        ):
            outcome = Outcome.REJECTED
            if self.defect is not Defect.UNRECORDED_REJECTION:
                shard.outcomes[request] = Outcome.ABORTED
        elif write.is_add == (stored_time is not None):
            outcome = shard.outcomes[request] = Outcome.UNCHANGED
            if write.is_add and write.properties and write.mode != "NX":
                self.properties[write.edge] = write.properties
                call.effect_count += 1
        else:
            shard.outcomes[request] = Outcome.APPLIED
            has_link = self.owners[write.edge.list_name, "forward"] is shard
            time = write.time if stored_time is None else stored_time
            intent = Intent(write.edge, shard.watermark + 1, time, write.is_add, request)
            intent.has_link = intent.is_prepared = has_link
            intent.is_conditional = write.needs_check() and not (
                self.defect is Defect.CHECK_BEFORE_INTENT
                and all(
                    (edge in self.history[call.start_index]) == is_required
                    for edge, is_required in write.guards
                )
            )
            self.properties[write.edge] = write.properties
            self.log_intent(shard, intent)
            if is_serving:
                self.start_intent(shard, intent)
        if outcome is not None and is_serving:
            self.send_reply(request, outcome)

    def apply_step(self, shard: Shard, step: Step, is_serving: bool) -> None:
        intent = step.intent
        fence = (step.section_name, intent.edge, intent.version)
        if fence not in shard.fences:
            shard.fences[fence] = not step.is_veto
            if not step.is_veto and step.section_name == "forward":
                link_intent = replace(
                    intent, has_index=False, has_link=True, is_prepared=True, is_conditional=False
                )
                link_intent.is_checking = link_intent.is_committed = False
                if not (holder := self.log_intent(shard, link_intent)).has_index and is_serving:
                    self.send_step(shard, holder, "reverse")
            elif not step.is_veto:
                self.commit_link(intent)
        if is_serving:
            self.send_message(partial(self.receive_step_reply, step, shard.fences[fence]))

    def commit_link(self, intent: Intent) -> None:
        if intent.is_add:
            self.reverse_links[intent.edge] = intent.time
        else:
            self.reverse_links.pop(intent.edge, None)
        self.history.append(dict(self.reverse_links))
        intent.request[0].effect_count += 1
        self.send_reply(intent.request, Outcome.APPLIED)  # The direct reply.

    def apply_finalize(
        self, shard: Shard, rank: tuple[int, Edge], outcome: Outcome, is_serving: bool
    ) -> None:
        for intent in [each for each in shard.intents if each.get_rank() == rank]:
            shard.intents.remove(intent)
            if outcome is not Outcome.APPLIED:
                self.write_records(intent, not intent.is_add)
                if intent.has_index:
                    shard.outcomes[intent.request] = Outcome.ABORTED
            if is_serving and intent.has_index:
                self.send_reply(intent.request, outcome)

    # Leaders.

    def receive_begin(self, request: Request) -> bool:
        write = request[0].write
        shard = self.owners[get_index_section(write.edge)]
        intent = shard.find_index_intent(write.edge)
        if intent and not intent.is_committed:
            return True
        stored_time = self.index.get(write.edge)
        shard.proposals.append(partial(self.apply_begin, shard, request, stored_time))
        return False

    def start_intent(self, shard: Shard, intent: Intent) -> None:
        if intent.is_conditional:
            Check(self, shard, intent)
        if not intent.is_conditional or (
            self.defect is Defect.PREPARE_BEFORE_CHECK and not intent.is_prepared
        ):
            self.send_next_step(shard, intent)

    def resume_intent(self, shard: Shard, intent: Intent) -> None:
        if not intent.is_conditional or self.defect is Defect.COMMIT_INHERITED_INTENT:
            self.send_next_step(shard, intent)
        elif self.defect is Defect.NO_REVERSE_FENCE and intent.is_prepared:
            self.propose_finalize(shard, intent, Outcome.ABORTED)
        elif self.defect is Defect.NO_FORWARD_FENCE:
            self.send_step(shard, intent, "reverse", is_veto=True)
        else:
            self.send_next_step(shard, intent, is_veto=True)

    def send_next_step(self, shard: Shard, intent: Intent, is_veto: bool = False) -> None:
        self.send_step(shard, intent, "reverse" if intent.is_prepared else "forward", is_veto)

    def send_step(
        self, shard: Shard, intent: Intent, section_name: str, is_veto: bool = False
    ) -> None:
        self.last_steps[intent] = Step(shard, intent, section_name, is_veto)
        self.resend_step(intent)

    def resend_step(self, intent: Intent) -> None:
        if (step := self.last_steps.get(intent)) is not None:
            self.send_request(partial(self.receive_step, step))

    def receive_step(self, step: Step) -> None:
        shard = self.owners[step.intent.edge.list_name, step.section_name]
        shard.proposals.append(partial(self.apply_step, shard, step))

    def receive_step_reply(self, step: Step, is_admitted: bool) -> None:
        shard, intent = step.sender, step.intent
        if self.last_steps.get(intent) is not step or intent not in shard.intents:
            return
        del self.last_steps[intent]
        if step.section_name == "forward":
            return self.send_step(shard, intent, "reverse", is_veto=not is_admitted)
        intent.is_committed = is_admitted
        outcome = Outcome.APPLIED if is_admitted else Outcome.ABORTED
        self.propose_finalize(shard, intent, outcome)
        if not intent.has_link:
            self.send_request(partial(self.receive_finalize, intent, outcome))

    def receive_finalize(self, intent: Intent, outcome: Outcome) -> None:
        self.propose_finalize(self.owners[intent.edge.list_name, "forward"], intent, outcome)

    def propose_finalize(self, shard: Shard, intent: Intent, outcome: Outcome) -> None:
        shard.proposals.append(partial(self.apply_finalize, shard, intent.get_rank(), outcome))


@dataclass(eq=False)
class Step:
    """A Prepare, a Commit, or the veto of either."""

    sender: Shard
    intent: Intent
    section_name: str
    is_veto: bool


class Check:
    """Evaluates the guards and the degree limit of one durable intent."""

    def __init__(self, cluster: Cluster, shard: Shard, intent: Intent) -> None:
        self.cluster, self.shard, self.intent = cluster, shard, intent
        self.write = intent.request[0].write
        self.pending_count = len(self.write.guards) + (self.write.max_degree is not None)
        self.last_version = 0  # Of the shards that were counted.
        self.max_awaited_version = math.inf
        intent.is_checking = True
        for edge, is_required in self.write.guards:
            cluster.send_message(partial(self.read_guard, edge, is_required))
        if self.write.max_degree is not None:
            cluster.send_message(partial(self.count_part, 0, 0, 0))

    def is_later(self, other: Intent) -> bool:
        return other.is_checking and other.get_rank() >= self.intent.get_rank()

    def report_result(self, outcome: Outcome) -> None:
        self.cluster.send_message(partial(self.receive_result, outcome))

    def read_guard(self, edge: Edge, is_required: bool) -> bool:
        cluster, defect = self.cluster, self.cluster.defect
        is_present = edge in cluster.index
        other = cluster.owners[get_index_section(edge)].find_index_intent(edge)
        if other and not other.is_committed:
            if defect is Defect.IGNORE_UNDECIDED_GUARD or (
                defect is Defect.IGNORE_LATER_GUARD and self.is_later(other)
            ):
                is_present = not other.is_add
            elif self.is_later(other) and defect is not Defect.WAIT_FOR_EVERY_GUARD:
                self.report_result(Outcome.ABORTED)
                return False
            else:
                return True
        self.report_result(Outcome.APPLIED if is_present == is_required else Outcome.REJECTED)
        return False

    def count_part(self, part_index: int, min_count: int, max_count: int) -> bool:
        """The bounds are those of the other edges in the earlier parts of the index."""
        cluster, defect = self.cluster, self.cluster.defect
        if not self.intent.is_checking or self.intent not in self.shard.intents:
            return False
        section = (self.intent.edge.list_name, SECTION_NAMES[part_index])
        shard = cluster.owners[section]
        if shard.watermark < self.intent.version and defect is not Defect.COUNT_BELOW_WATERMARK:
            if not shard.proposals:
                shard.proposals.append(lambda _: None)
            return True
        stored_count = sum(get_index_section(edge) == section for edge in cluster.index)
        min_count, max_count = min_count + stored_count, max_count + stored_count
        for other in shard.intents:
            if not other.has_index or other.is_committed:
                continue
            if get_index_section(other.edge) != section:
                continue
            is_reverted = (
                other is self.intent
                or other.version > self.max_awaited_version
                or defect is Defect.IGNORE_UNDECIDED_LINKS
                or (self.is_later(other) and defect is not Defect.COUNT_LATER_LINKS)
            )
            min_count += -1 if other.is_add else is_reverted
            max_count += -is_reverted if other.is_add else 1
        self.last_version = max(self.last_version, shard.watermark)
        assert self.write.max_degree is not None
        if min_count >= self.write.max_degree:
            self.report_result(Outcome.REJECTED)
        elif part_index == 0:
            cluster.send_message(partial(self.count_part, 1, min_count, max_count))
        elif max_count < self.write.max_degree:
            self.report_result(Outcome.APPLIED)
        else:
            self.max_awaited_version = min(self.max_awaited_version, self.last_version)
            cluster.send_message(partial(self.count_part, 0, 0, 0))
        return False

    def receive_result(self, outcome: Outcome) -> None:
        """A deposed leader still sends the step, but can propose nothing."""
        self.pending_count -= 1
        if not self.intent.is_checking or (outcome is Outcome.APPLIED and self.pending_count > 0):
            return
        self.intent.is_checking = False
        if outcome is Outcome.APPLIED:
            self.cluster.send_next_step(self.shard, self.intent)
        elif self.intent in self.shard.intents:
            self.cluster.propose_finalize(self.shard, self.intent, outcome)
