"""When the client dials: for a standby, and after all nodes were down."""

import contextlib
import socket
import threading
import time
import unittest.mock

import viewq
from scripted import LOST, SILENT, ScriptedTest, Step, eventually
from viewq.addresses import Connection
from viewq.attempt import PING, Attempt


class StandbyTest(ScriptedTest):
    keeps_standbys = True

    def setUp(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.standby._LATEST_S", 0.3))
        super().setUp()

    def await_standby(self, session: viewq.Session, first: int) -> socket.socket:
        """Returns the node's end."""

        def standbys() -> list[socket.socket]:
            session.cancel("t")
            held = [each for each in list(self.script.connections) if each.fileno() >= 0]
            return [each for each in held if each.getsockname()[1] != first]

        eventually(standbys)
        time.sleep(0.2)  # For its ping's answer.
        [standby] = standbys()
        return standby

    def test_a_second_copy_takes_the_standby_which_is_replaced_when_lost(self) -> None:
        seen = self.play(Step())
        self.session.cancel("t")
        first = seen[0].port
        lost = self.await_standby(self.session, first)
        lost.shutdown(socket.SHUT_RDWR)
        eventually(lambda: lost.fileno() < 0)
        _, port = self.await_standby(self.session, first).getpeername()

        seen = self.play(LOST, Step())
        self.session.cancel("t")

        self.assertEqual(seen[1].client_port, port)


class LatenessTest(ScriptedTest):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(unittest.mock.patch("viewq.nodes.MAX_HEDGE_S", 0.01))
        self.enterContext(unittest.mock.patch("viewq.exchange._DIAL_AFTER_S", 3_600))

    def test_a_copy_that_loses_keeps_its_connection_for_the_next_hedge(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes, discover=False, timeout_s=20))
        nodes = client._transport._nodes
        for place in nodes.places()[::2]:
            Attempt(nodes, place, PING).start(lambda _: None)
        eventually(lambda: len(nodes._idle.get()) == 2)
        dialled = set(self.script.connections)

        nodes.note_vain_dial()
        for _ in range(3):
            self.play(Step(body={"queues": []}, until_copies=2, delay_s=0.05))
            client.zone("z").queues()
            eventually(lambda: len(nodes._idle.get()) == 2)

        self.assertEqual(self.script.connections, dialled)

    def test_behind_a_balancer_the_next_call_takes_the_winners_connection(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange._PROMPT_DIALS", 1))
        self.enterContext(unittest.mock.patch("viewq.nodes._REDIAL_AFTER_S", 3_600))
        client = self.enterContext(viewq.Client(self.nodes[0], discover=False, timeout_s=20))
        nodes, decided = client._transport._nodes, threading.Event()
        page: dict[str, object] = {"queues": []}
        for ping in [Attempt(nodes, nodes.places()[0], PING) for _ in range(2)]:
            ping.start(lambda _: None)
        eventually(lambda: len(nodes._idle.get()) == 2)
        copies = self.play(Step(body=page, stall=(0, decided.wait)), Step(body=page))
        client.zone("z").queues()
        winner = copies[1].client_port
        decided.set()
        eventually(lambda: len(nodes._idle.get()) == 2)

        self.enterContext(unittest.mock.patch.object(nodes, "hedge_delay_s", lambda: 30))
        seen = self.play(Step(body=page))
        client.zone("z").queues()

        self.assertEqual([each.client_port for each in seen], [winner])

    def test_answers_that_are_always_late_cost_only_the_first_calls_dials(self) -> None:
        zone = self.connect(timeout_s=20)
        dialled = len(self.script.connections)
        self.play(Step(body={"queues": []}, until_copies=3))
        zone.queues()
        nodes = zone._transport._nodes
        eventually(lambda: len(nodes._idle.get()) == 3)
        self.play(Step(body={"queues": []}, delay_s=0.1))
        for _ in range(5):
            zone.queues()
            eventually(lambda: len(nodes._idle.get()) == 3)

        self.assertEqual(len(self.script.connections) - dialled, 3)

    def test_known_issue_after_a_vain_dial_a_dead_connection_passes_for_a_busy_node(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes[0], discover=False, timeout_s=0.6))
        nodes = client._transport._nodes
        Attempt(nodes, nodes.places()[0], PING).start(lambda _: None)
        eventually(lambda: nodes._idle.get())
        nodes.note_vain_dial()
        self.play(SILENT, Step(body={"queues": []}))

        with self.assertRaises(viewq.NoAnswerError):
            client.zone("z").queues()

    def test_a_client_that_turns_from_a_node_is_not_drawn_back_by_its_connection(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes, discover=False, timeout_s=20))
        self.enterContext(unittest.mock.patch("viewq.nodes.Nodes.hedge_delay_s", lambda _: 30))
        seen = self.play(page := Step(body={"queues": []}), LOST, page)
        client.zone("z").queues()
        client._transport.turn()
        client.zone("z").queues()

        self.assertEqual(len({each.port for each in seen}), 3)

    def test_a_node_that_never_answers_does_not_count_as_busy(self) -> None:
        self.enterContext(unittest.mock.patch("viewq.exchange._PROMPT_DIALS", 1))
        zone = self.connect(timeout_s=20)
        self.play(SILENT, Step(body={"queues": []}))
        with unittest.mock.patch("viewq.nodes.MAX_HEDGE_S", 0.5):
            zone.queues()

        self.assertFalse(zone._transport._nodes.seem_busy())


class ReturnTest(ScriptedTest):
    def test_after_all_have_refused_one_node_at_a_time_gets_a_copy(self) -> None:
        connect, refusals = Connection.connect, iter(range(len(self.nodes)))

        def refuse_at_first(connection: Connection) -> None:
            if next(refusals, None) is not None:
                raise ConnectionRefusedError
            connect(connection)

        zone = self.connect(timeout_s=3)
        seen = self.play(SILENT)
        with (
            unittest.mock.patch.object(Connection, "connect", refuse_at_first),
            contextlib.suppress(viewq.NoAnswerError),
        ):
            zone.queues()

        self.assertEqual(len(seen), 1)
