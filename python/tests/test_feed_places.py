"""A reader from "now" gets its place once, and at once."""

import asyncio
import dataclasses
import itertools
from concurrent.futures import ThreadPoolExecutor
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

    def test_a_wait_outlasts_any_number_of_revoked_tokens(self) -> None:
        self.enterContext(mock.patch("viewq.exchange._MAX_TOKEN_CHANGES", 0))
        self.enterContext(mock.patch("viewq.exchange._FRESH_S", 1))
        client = self.enterContext(viewq.Client(self.nodes[:1], discover=False))
        tokens = ({"Authorization": f"Bearer {number}"} for number in itertools.count())
        self.enterContext(mock.patch.object(client._transport, "_credentials", side_effect=tokens))
        revoked = dataclasses.replace(refusal(401, "unauthenticated"), delay_s=1.1)
        self.play(revoked, empty("late"))

        self.assertEqual(client.events("early", wait_ms=60_000).next, "late")

    def test_threads_that_share_a_feed_read_after_each_cursor_once(self) -> None:
        client = self.enterContext(viewq.Client(self.nodes[:1], discover=False))
        seen = self.play(Step(body=empty("second").body, delay_s=0.05), empty("third"))
        pages = client.follow_pages("first")

        with ThreadPoolExecutor() as threads:
            list(threads.map(next, [pages, pages]))

        self.assertIn("second", str(seen[-1]))

    def test_under_asyncio_it_does_so_before_the_next_call(self) -> None:
        async def first_cursor() -> object:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                self.play(empty("early"), empty("late"))
                pages = client.follow_pages("now")
                await client.events("other")
                return (await anext(pages)).next

        self.assertEqual(asyncio.run(first_cursor()), "early")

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

    def test_so_does_a_late_one_that_nobody_waited_for_and_it_stays_refused(self) -> None:
        async def read_twice() -> None:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                pages = client.follow_pages("now")
                for _ in range(2):
                    with self.assertRaises(viewq.EventsExpiredError) as gap:
                        await anext(pages)
                    self.assertEqual(gap.exception.next, "late")

        self.enterContext(mock.patch("viewq.aio_start._HEAD_START_S", 0))
        self.play(empty("late"))
        asyncio.run(read_twice())

    def test_a_zones_feed_holds_back_that_zones_calls_and_no_others(self) -> None:
        def answer(sent: Seen) -> Step:
            if "other" in str(sent):
                passed.append(sent)
            return empty("early") if passed else refusal(503, "no_quorum")

        async def first_cursor() -> object:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                pages = client.zone("z").follow_pages("now")
                held = asyncio.ensure_future(client.zone("z").events("held"))
                await asyncio.sleep(2.1)
                await client.zone("y").events("other")
                await held
                return (await anext(pages)).next

        passed: list[Seen] = []
        steps = self.enterContext(mock.patch.object(self.script, "next_step", side_effect=answer))

        self.assertEqual(asyncio.run(first_cursor()), "early")
        asked = [str(call) for call in steps.call_args_list]
        first_held = next(at for at, sent in enumerate(asked) if "held" in sent)
        self.assertIn("other", "".join(asked[:first_held]))

    def test_a_worker_that_waits_for_a_feed_can_be_stopped(self) -> None:
        async def run_and_stop() -> None:
            async with viewq.aio.Client(self.nodes[:1], discover=False) as client:
                zone = client.zone("z")
                _feed = zone.follow("now")
                worker = viewq.aio.Worker(zone, "w", "q", lambda _: asyncio.sleep(0))
                running = asyncio.ensure_future(worker.run())
                await asyncio.sleep(0)
                await worker.stop()
                self.assertTrue((await asyncio.wait([running], timeout=30))[0])

        self.play(refusal(503, "no_quorum"))
        asyncio.run(run_and_stop())
