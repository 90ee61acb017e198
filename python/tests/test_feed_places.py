"""A reader from "now" gets its place once, and at once."""

import asyncio
import unittest
from unittest import mock

import viewq
import viewq.aio
from scripted import ScriptedTest, Seen, Step, refusal


def empty(cursor: str) -> Step:
    return Step(body={"events": [], "next": cursor, "more": False})


class FeedPlacesTest(ScriptedTest):
    def test_a_read_from_now_waits_only_with_a_cursor(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes[:1], discover=False))
        for source in client, client.zone("z"):
            self.play(empty("early"), empty("late"))

            self.assertEqual(source.events("now", wait_ms=60_000).next, "late")
            self.assertIn("early", str(self.script.seen[-1]))

    def test_a_feed_takes_its_place_as_it_is_made(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes[:1], discover=False))
        self.play(empty("early"))
        pages = client.follow_pages("now")
        self.play(empty("late"))

        self.assertEqual(next(pages).next, "early")

    def test_under_asyncio_it_does_so_before_the_next_call(self) -> None:
        async def first_cursor() -> object:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                self.play(empty("early"), empty("late"))
                pages = client.follow_pages("now")
                await client.events("other")
                return (await anext(pages)).next

        self.assertEqual(asyncio.run(first_cursor()), "early")

    @unittest.expectedFailure  # It takes a later place, and says nothing.
    def test_under_asyncio_a_feed_that_a_later_call_has_passed_says_so(self) -> None:
        def answer(sent: Seen) -> Step:
            if "other" in str(sent):
                passed.append(sent)
            return empty("late") if passed else refusal(503, "no_quorum")

        async def read_first_page() -> None:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                pages = client.follow_pages("now")
                await client.events("other")
                await anext(pages)

        passed: list[Seen] = []
        self.enterContext(mock.patch.object(self.script, "next_step", answer))

        self.assertRaises(viewq.ViewqError, asyncio.run, read_first_page())
