"""Calls under asyncio that wait behind others."""

import asyncio
import math
import time

import viewq
import viewq.aio
from scripted import OPENED, ScriptedTest, Step, eventually
from viewq.aio_calls import Turns


class TurnsTest(ScriptedTest):
    def test_a_call_times_out_while_an_earlier_one_is_stuck(self) -> None:
        async def call_twice() -> None:
            async with viewq.aio.Client(self.nodes, discover=False, timeout_s=3) as client:
                zone = client.zone("z")
                session = await zone.open_session(before_send=lambda _: self.script.over.wait())
                stuck = asyncio.ensure_future(session.cancel("a"))
                await asyncio.sleep(0)
                with self.assertRaisesRegex(viewq.NoAnswerError, "behind"):
                    await asyncio.wait_for(session.cancel("b"), 30)
                stuck.cancel()

        self.play(OPENED)
        asyncio.run(call_twice())

    def test_reads_of_a_group_that_is_down_hold_up_no_other_zone(self) -> None:
        async def read_beside_many() -> None:
            async with viewq.aio.Client(self.nodes, discover=False) as client:
                stuck = [asyncio.ensure_future(client.zone("down").queues()) for _ in range(16)]
                other = asyncio.ensure_future(client.zone("up").lock("pallet"))
                await asyncio.to_thread(eventually, lambda: "pallet" in [it.verb for it in seen])
                for call in *stuck, other:
                    self.assertTrue(call.cancel())

        seen = self.play(Step(until_copies=10**6))
        asyncio.run(read_beside_many())

    def test_those_that_leave_the_line_take_no_turn_with_them(self) -> None:
        turns, served = Turns(1), []

        async def call(number: int, deadline: float = math.inf) -> None:
            async with turns.one_by(deadline):
                served.append(number)

        async def queue_up() -> None:
            async with turns.one_by(math.inf):
                calls = [asyncio.ensure_future(call(number)) for number in range(4)]
                with self.assertRaises(viewq.NoAnswerError):
                    await call(9, time.monotonic())
                calls[2].cancel()
            calls[0].cancel()  # It has just been given its turn.
            await call(4, time.monotonic() + 30)

        asyncio.run(queue_up())
        self.assertEqual(served, [1, 3, 4])
