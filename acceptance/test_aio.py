"""The client for asyncio, on a real cluster."""

import asyncio
import contextlib
import inspect
import random
import unittest
import uuid
from typing import Any, ClassVar

import viewq
import viewq.aio
from cluster import Cluster
from viewq import NewTask


class AioTest(unittest.IsolatedAsyncioTestCase):
    cluster: ClassVar[Cluster]

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(Cluster(3))

    async def asyncSetUp(self) -> None:
        self.client = await self.enterAsyncContext(viewq.aio.Client(self.cluster.nodes))
        self.zone = self.client.zone(str(uuid.uuid4()))
        self.office = await self.zone.open_session()
        self.robot = await self.zone.open_session("robot")

    def test_it_has_every_method_of_the_blocking_client(self) -> None:
        for name in viewq.aio.__all__:
            methods = inspect.getmembers(getattr(viewq, name), inspect.isfunction)
            public = {method for method, _ in methods if not method.startswith("_")}
            self.assertEqual(public - set(dir(getattr(viewq.aio, name))), set())

    async def test_gathered_operations_keep_their_order_and_iterators_cross_pages(self) -> None:
        ids = [str(number) for number in range(1200)]
        await asyncio.gather(*[self.office.enqueue("q", NewTask(0, id=it)) for it in ids])

        self.assertEqual([task.id async for task in self.zone.tasks("q")], ids)
        for feed in self.zone.follow(), self.client.follow(zone_prefix=self.zone.name):
            self.assertEqual([(await anext(feed)).task for _ in ids], ids)
        waiting = asyncio.ensure_future(anext(feed))
        await self.office.cancel("7")
        self.assertEqual((await waiting).event, "cancelled")

    async def test_a_claim_that_is_cancelled_at_any_moment_strands_no_task(self) -> None:
        await self.office.configure("q", max_attempts=1)
        dice, seen = random.Random(1), 0
        for _ in range(200):
            claim = asyncio.create_task(self.robot.claim("q", max=1000, wait_ms=30_000))
            enqueue = asyncio.create_task(self.office.enqueue("q", NewTask(0)))
            await asyncio.sleep(dice.random() / 100)
            claim.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                seen += len(await claim)
            await enqueue
        await self.client._calls.settle()
        while self.client._calls._settling:  # That waits only two seconds.
            await self.client._calls.settle()

        queue = await self.zone.queue("q")
        self.assertEqual((queue.claimed, queue.ready, queue.dead), (seen, 200 - seen, 0))

    async def test_so_does_one_whose_answer_has_come_but_was_not_yet_seen(self) -> None:
        await self.office.enqueue("q", NewTask(0, id="a"), NewTask(0, id="b"))
        [first] = await self.robot.claim("q")
        completion = asyncio.create_task(self.robot.complete(first, next_from="q"))
        await asyncio.sleep(0)
        while self.zone._blocking.task("b").state != "claimed":  # It keeps the loop from running.
            pass

        completion.cancel()
        await self.client.close()

        with viewq.Client(self.cluster.nodes) as client:
            history = client.zone(self.zone.name).history("b")
        self.assertEqual([it.event for it in history], ["enqueued", "claimed", "requeued"])

    async def test_a_worker_goes_by_priority_and_its_failures_back_off(self) -> None:
        async def handle(job: viewq.Job) -> None:
            begun.append(job.task.priority)
            if len(begun) == 3:
                await worker.stop(60)
                raise viewq.GiveBackError("later")

        begun: list[int] = []
        settings = await self.office.configure("a", backoff_ms=600_000, max_backoff_ms=700_000)
        for queue, priority in ("a", 3), ("b", 2), ("b", 1):
            await self.office.enqueue(queue, NewTask(0, priority=priority))
        worker = viewq.aio.Worker(self.zone, "w", ["a", "b"], handle, order="priority")

        await worker.run()

        self.assertEqual((begun, (await self.zone.queue("a")).delayed), ([1, 2, 3], 1))
        self.assertEqual((settings.backoff_ms, settings.max_backoff_ms), (600_000, 700_000))

    async def test_the_work_of_a_plain_function_is_not_done_again(self) -> None:
        def handle(_: viewq.Job) -> Any:
            worker._blocking.stop(60)
            return "done"

        await self.office.enqueue("q", NewTask(0, id="a"))
        worker = viewq.aio.Worker(self.zone, "w", "q", handle)

        await worker.run()

        self.assertEqual((await self.zone.task("a")).result, "done")
