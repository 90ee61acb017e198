"""An asyncio handler is cancelled while a thread drives for it."""

import asyncio
import subprocess
import sys
import threading
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor

import viewq
import viewq.aio
from scripted import CLAIM, OPENED, ScriptedTest, Step

Drive = Callable[[], object]

# Its move ends only after `run` has returned.
PROGRAM = """
import asyncio, sys, threading, viewq.aio

async def main():
    def drive():
        asyncio.run_coroutine_threadsafe(worker.stop(), loop)
        has_arrived.wait()

    zone = viewq.aio.Client(sys.argv[1], discover=False).zone("z")
    worker = viewq.aio.Worker(zone, "w", "q", lambda _: asyncio.to_thread(drive), heartbeat_s=600)
    loop, has_arrived = asyncio.get_running_loop(), threading.Event()
    await worker.run()
    has_arrived.set()

asyncio.run(main())
"""


class AioThreadsTest(ScriptedTest):
    def stop_in_mid_move(
        self, move: Callable[[Drive], Awaitable[object]], lease_ms: int = 6_000_000, wait_s: int = 1
    ) -> bool:
        """Returns whether the task was given back before the move had ended. It is afterwards."""
        seen = self.play(OPENED, Step(body={"tasks": [CLAIM | {"lease_ms": lease_ms}]}), Step())
        is_moving, has_arrived = threading.Event(), threading.Event()

        def drive() -> None:
            is_moving.set()
            has_arrived.wait(60)

        async def is_given_back_within(seconds: int) -> bool:
            for _ in range(100 * seconds):
                if any(sent.verb == "requeue" for sent in seen):
                    return True
                await asyncio.sleep(0.01)
            return False

        async def work() -> bool:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                worker = viewq.aio.Worker(client.zone("z"), "w", "q", lambda _: move(drive))
                running = asyncio.create_task(worker.run())
                self.assertTrue(await asyncio.to_thread(is_moving.wait, 20))
                stopping = asyncio.create_task(worker.stop())
                was_early = await is_given_back_within(wait_s)
                has_arrived.set()
                self.assertTrue(await is_given_back_within(20))
                await asyncio.gather(running, stopping)
                return was_early

        return asyncio.run(work())

    def test_its_task_is_given_back_only_once_the_thread_has_ended(self) -> None:
        motor = self.enterContext(ThreadPoolExecutor(1))

        async def in_a_task_of_its_own(drive: Drive) -> None:
            await asyncio.gather(asyncio.to_thread(drive))

        async def in_its_own_executor(drive: Drive) -> None:
            await asyncio.get_running_loop().run_in_executor(motor, drive)

        self.assertFalse(self.stop_in_mid_move(in_a_task_of_its_own))
        self.assertFalse(self.stop_in_mid_move(in_its_own_executor))

    def test_a_program_that_exits_meanwhile_still_gives_it_back(self) -> None:
        claimed = Step(body={"tasks": [CLAIM | {"lease_ms": 600_000}]})
        seen = self.play(OPENED, claimed, Step())

        subprocess.run([sys.executable, "-c", PROGRAM, self.nodes[0]], check=True, timeout=60)

        self.assertEqual(seen[-1].verb, "requeue")

    def test_a_thread_that_never_ends_holds_it_for_a_tenth_of_the_lease(self) -> None:
        self.assertTrue(self.stop_in_mid_move(asyncio.to_thread, lease_ms=10_000, wait_s=20))
