"""When the client dials: for a standby, and after all nodes were down."""

import contextlib
import socket
import time
import unittest.mock

import viewq
from scripted import LOST, SILENT, ScriptedTest, Step, eventually
from viewq.addresses import Connection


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
