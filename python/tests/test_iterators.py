"""Feeds and listings that are used again after an error or a cancel, or under a new token."""

import asyncio
import contextlib
import unittest.mock
from collections.abc import AsyncIterator, Callable, Iterator

import viewq
import viewq.aio
from scripted import SILENT, ScriptedTest, Step, refusal

FORBIDDEN = refusal(403, "forbidden")
REVOKED = refusal(401, "unauthenticated")


def page(name: str) -> Step:
    """Serves as a page of events and as one of tasks."""
    common = {"queue": "q", "attempt": 0}
    event = {"zone": "z", "task": name, "event": "enqueued", "at": "2027-01-01T00:00:00Z"}
    task = {"id": name, "state": "ready", "priority": 0, "cancel_requested": False}
    lists = {"events": [common | event | {"position": 1}], "tasks": [common | task]}
    return Step(body={**lists, "next": f"after-{name}", "more": False})


class IteratorsTest(ScriptedTest):
    def assert_asked_for_second_page(self) -> None:
        self.assertIn("after-first", str(self.script.seen[-1]))

    def test_each_goes_on_after_an_error(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes, discover=False))
        zone = client.zone("z")
        iterators: list[Iterator[object]] = [zone.follow(), zone.follow_pages(), zone.tasks("q")]
        for items in *iterators, client.follow(), client.follow_pages():
            self.play(page("first"))
            self.assertIn("first", str(next(items)))
            self.play(FORBIDDEN)
            self.assertRaises(viewq.AccessError, next, items)

            self.play(page("second"))

            self.assertIn("second", str(next(items)))
            self.assert_asked_for_second_page()

    def test_under_asyncio_each_goes_on_after_an_error_and_a_cancel(self) -> None:
        async def read(items: AsyncIterator[object]) -> None:
            self.play(page("first"))
            self.assertIn("first", str(await anext(items)))
            self.play(FORBIDDEN)
            with self.assertRaises(viewq.AccessError):
                await anext(items)
            self.play(SILENT)
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(anext(items), 0.05)

            self.play(page("second"))

            self.assertIn("second", str(await anext(items)))
            self.assert_asked_for_second_page()

        async def read_all() -> None:
            async with viewq.aio.Client(self.nodes, discover=False) as client:
                for items in client.follow(), client.zone("z").follow(), client.follow_pages():
                    await read(items)

        asyncio.run(read_all())

    def test_under_asyncio_a_feed_ends_for_none_of_its_consumers(self) -> None:
        async def read_at_once() -> list[viewq.Event]:
            async with viewq.aio.Client(self.nodes, discover=False) as client:
                self.play(Step(body=page("first").body, delay_s=0.05))
                events = client.follow()
                return list(await asyncio.gather(*(anext(events) for _ in range(8))))

        self.assertEqual(len(asyncio.run(read_at_once())), 8)

    def zone_with(self, token: Callable[[], object]) -> viewq.Zone:
        """A real token needs TLS."""
        self.enterContext(
            unittest.mock.patch(
                "viewq.credentials.Credentials.__call__",
                lambda *_: {"Authorization": f"Bearer {token()}"},
            )
        )
        return self.enterContext(viewq.Client(self.nodes[:1], discover=False)).zone("z")

    def test_a_read_whose_token_has_been_replaced_outlasts_the_revocation(self) -> None:
        seen = self.play(REVOKED, page("first"))
        zone = self.zone_with(lambda: "new" if seen else "former")

        self.assertEqual(next(zone.follow()).task, "first")

    def test_ever_new_tokens_that_are_all_refused_end_it(self) -> None:
        seen = self.play(REVOKED)

        self.assertRaises(viewq.AccessError, next, self.zone_with(lambda: len(seen)).follow())
