"""An asyncio worker is stopped from a task that its handler has started."""

import asyncio
import contextlib

import viewq
import viewq.aio
from scripted import CLAIM, OPENED, ScriptedTest, Step


class AioStopTest(ScriptedTest):
    def stop(self, grace_s: float, *, is_awaited: bool) -> bool:
        """Returns what `stop` said, once the task is completed."""
        seen = self.play(OPENED, Step(body={"tasks": [CLAIM | {"lease_ms": 600_000}]}), Step())
        stops: list[asyncio.Task[bool]] = []

        async def work() -> bool:
            async def handle(_: viewq.Job) -> None:
                stops.append(asyncio.create_task(worker.stop(grace_s)))
                with contextlib.suppress(asyncio.CancelledError):  # As on a slow machine.
                    await (asyncio.shield(stops[0]) if is_awaited else asyncio.sleep(0.1))

            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                worker = viewq.aio.Worker(client.zone("z"), "w", "q", handle, heartbeat_s=600)
                await worker.run()
                return await stops[0]

        said = asyncio.run(work())
        self.assertEqual(seen[-1].verb, "complete")
        return said

    def test_it_waits_for_the_handlers(self) -> None:
        self.assertTrue(self.stop(60, is_awaited=False))

    def test_it_does_not_outwait_a_handler_that_awaits_it(self) -> None:
        self.assertFalse(self.stop(1, is_awaited=True))
