"""The code of the manual's recipe for plain HTTP clients, against scripted nodes."""

import dataclasses
import functools
import queue
import re
import socket
import time
import types
import unittest.mock
from pathlib import Path
from typing import Any

from scripted import (
    CLAIM,
    LOST,
    OPENED,
    SILENT,
    Handler,
    JumpingClock,
    ScriptedTest,
    Step,
    eventually,
    last_release,
    mismatch,
    promotion,
    refusal,
)

PAGE = Path(__file__).resolve().parents[2] / "docs/api.md"
REVOKED = {"replayed": True, "revoked": ["a"]}


def idle_in(recipe: dict[str, Any]) -> list[Any]:
    return [each for connections in list(recipe["idle"].values()) for each in connections]


class RecipeTest(ScriptedTest):
    clocks: object = time

    def load(self) -> dict[str, Any]:
        names: dict[str, Any] = {}
        exec(re.findall(r"```python\n(.*?)\nnodes = ", PAGE.read_text(), re.DOTALL)[0], names)
        names["time"] = self.clocks
        names["STANDBY_WITHIN"] = 3_600  # One would be dialled at a random moment of the script.
        self.addCleanup(lambda: [each.close() for each in idle_in(names)])
        self.addCleanup(lambda: names["standby"].is_alive() and names["standby"].cancel())
        return names

    def load_with_standby(self) -> dict[str, Any]:
        """Only a dial that is not for lateness can then be made within the test's time."""
        recipe = self.load()
        recipe["DIAL_AFTER"] = 3_600
        self.play(Step())
        self.cancel(recipe)
        recipe["dial_standby"](self.nodes)
        self.assertEqual(len(idle_in(recipe)), 2)
        return recipe

    def cancel(self, recipe: dict[str, Any]) -> None:
        self.assertEqual(recipe["write"](self.nodes, "/v1/zones/z/cancel", "s:1", {})[0], 200)

    def write(self, verb: str, **body: object) -> tuple[int, Any]:
        names = self.load()
        status, answer = names["write"](self.nodes, f"/v1/zones/z/{verb}", "s:1", body)
        return status, answer.get("error", {}).get("code", answer)

    def test_the_first_copy_stays_open_and_its_answer_counts(self) -> None:
        recipe = self.load()
        recipe["DIAL_AFTER"] = 0
        self.play(Step(body={"first": True}, until_copies=5), SILENT)
        answer = recipe["write"](self.nodes, "/v1/zones/z/cancel", "s:1", {})
        self.assertEqual(answer, (200, {"first": True}))

    def test_late_answers_cost_no_dial_and_no_connection(self) -> None:
        for addresses in 3, 1:  # The second is a load balancer's.
            del self.nodes[addresses:]
            recipe = self.load_with_standby()
            dialled = set(self.script.connections)
            for _ in range(3):
                recipe["usual_patience"] = 0.01
                seen = self.play(Step(until_copies=2, delay_s=0.1))
                self.cancel(recipe)
                eventually(lambda: not recipe["busy"])  # noqa: B023

                self.assertEqual((len(seen), len(idle_in(recipe))), (2, 2))
            self.assertEqual(self.script.connections, dialled)

    def test_nodes_that_are_slow_to_answer_are_dialled_ever_more_seldom(self) -> None:
        recipe, pauses = self.load(), []

        class Ended(queue.Queue[object]):
            def get(self, block: bool = True, timeout: float | None = None) -> object:
                pauses.append(int(timeout or 0))
                eventually(lambda: len(seen) == len(pauses))
                return super().get(block and len(pauses) == 4)

        recipe["queue"] = types.SimpleNamespace(Queue=Ended, Empty=queue.Empty)
        recipe["random"] = types.SimpleNamespace(random=float, uniform=max)
        seen = self.play(SILENT, SILENT, SILENT, Step())
        self.cancel(recipe)

        self.assertEqual(pauses, [1, 2, 4, 4])

    def test_without_a_session_the_copy_that_lost_is_hung_up_on(self) -> None:
        recipe = self.load_with_standby()
        self.play(SILENT, Step())
        recipe["write"](self.nodes, "/v1/zones/z/enqueue", None, {})

        self.assertEqual([copy for copy in recipe["busy"].copy() if copy.is_wanted], [])

    def test_its_patience_follows_the_answers(self) -> None:
        recipe, clock = self.load_with_standby(), [0.0]
        recipe["time"] = types.SimpleNamespace(time=time.time, monotonic=lambda: clock[0])
        recipe["usual_patience"] = 0.1

        def patience_after(answers: int, took_s: float) -> object:
            for _ in range(answers):
                now = clock[0] + took_s
                self.play(Step(stall=(0, functools.partial(clock.__setitem__, 0, now))))
                self.cancel(recipe)
                eventually(lambda: not recipe["busy"])
            return round(recipe["usual_patience"], 2)

        self.assertEqual(patience_after(1, 5), 0.2, "one failover says little")
        self.assertEqual(patience_after(3, 0.4), 0.8)
        self.assertEqual(patience_after(3, 5), 2)
        self.assertEqual(patience_after(11, 0.01), 0.1)

    def test_a_node_that_asks_for_a_pause_keeps_its_connection(self) -> None:
        recipe = self.load_with_standby()
        recipe["time"] = types.SimpleNamespace(time=time.time, monotonic=time.monotonic, sleep=int)
        self.play(refusal(429, "overloaded"), Step())
        self.cancel(recipe)

        eventually(lambda: not recipe["busy"])
        self.assertEqual(len(idle_in(recipe)), 2)

    def test_standbys_are_dialled_over_ten_seconds_and_over_more_if_they_are_lost(self) -> None:
        recipe, latest = self.load(), []
        recipe["STANDBY_WITHIN"] = int(
            re.findall(r"STANDBY_WITHIN = .*, (\d+)", PAGE.read_text())[0]
        )
        recipe["random"] = types.SimpleNamespace(uniform=max, choice=min)
        self.play(Step())
        for _ in range(5):
            recipe["keep_standby"](self.nodes, self.nodes[0])
            latest.append(recipe["standby"].interval)
            recipe["standby"].cancel()
            recipe["standby"].join()
            recipe["dial_standby"](self.nodes)
            [recipe["take_idle"](node).close() for node in self.nodes if recipe["idle"][node]]

        self.assertEqual(latest, [10, 10, 20, 40, 40])

    def test_a_refusal_leaves_doubt_while_another_copy_is_unanswered(self) -> None:
        self.play(SILENT, refusal(400, "invalid_request"))
        self.assertEqual(self.write("cancel"), (504, "outcome_unknown"))

    def test_without_a_session_a_missing_step_refuses_only_one_copy(self) -> None:
        for operation_id, expected in (("s:1", 404), (None, 504)):
            self.play(LOST, refusal(404, "task_not_found"))
            status, _ = self.load()["write"](self.nodes, "/v1/zones/z/enqueue", operation_id, {})
            self.assertEqual(status, expected)

    def test_it_repeats_the_promotions_of_the_newest_map_that_named_any(self) -> None:
        recipe = self.load()
        for stamp, named, repeated in (
            ("c:5", "c:2=5", "c:2=5"),
            ("c:4", "c:2=3", "c:2=5"),  # An old side.
            ("c:9", "c:2=8", "c:2=8"),  # An undoing.
            ("c:12", "", "c:2=8"),  # The old data has been discarded.
            ("d:3", "d:2=3", "d:2=3"),  # A restored cluster.
        ):
            seen = self.play(Step(headers=promotion(stamp, named)), Step())
            for _ in range(2):
                recipe["write"](self.nodes, "/v1/zones/z/cancel", "s:1", {"wait_ms": 30_000})
            self.assertEqual(seen[-1].promoted, repeated)

    def test_nodes_of_the_last_release_serve_a_promoted_site_only_with_the_new_map(self) -> None:
        recipe, host = self.load(), Step(headers=promotion("c:5", "c:2=5"))
        old, fenced = last_release("c:1", "old"), last_release("c:5", "fenced")

        def state_from(*steps: Step) -> object:
            self.play(*steps)
            _, answer = recipe["write"](self.nodes, "/v1/zones/z/cancel", "s:1", {"wait_ms": 9_000})
            return answer["state"]

        # Until it has been served under the new map, its own site may be another that is cut off.
        heard = dataclasses.replace(refusal(503, "no_quorum"), headers=host.headers)
        self.assertEqual([state_from(heard, old), state_from(old)], ["old", "old"])
        self.assertEqual(state_from(host), "ready")
        self.assertEqual(state_from(*[old] * 6, host), "ready")
        self.assertEqual({each.cluster for each in self.script.seen}, {"+promoted"})
        self.assertEqual(state_from(fenced), "fenced")
        self.assertEqual(state_from(*[old] * 3, host), "ready", "behind a balancer")

    def test_the_second_copy_takes_a_standby_that_is_replaced_when_lost(self) -> None:
        recipe = self.load()
        recipe["STANDBY_WITHIN"] = 0.3

        def standbys() -> dict[int, Any]:
            recipe["write"](self.nodes, "/v1/zones/z/cancel", "s:1", {"wait_ms": 30_000})
            spare = [each for node in self.nodes[1:] for each in recipe["idle"][node]]
            return {each.sock.getsockname()[1]: each for each in spare}

        self.play(Step())
        eventually(standbys)
        [lost] = standbys().values()
        lost.sock.shutdown(socket.SHUT_RD)
        eventually(lambda: standbys() and lost not in standbys().values())
        [port] = standbys()

        seen = self.play(LOST, Step())
        standbys()
        self.assertEqual(seen[1].client_port, port)

    def test_any_copy_that_a_balancer_may_have_passed_on_leaves_doubt(self) -> None:
        pages = [Step(status, "A balancer's page") for status in (500, 502, 503, 504)]
        for first in (LOST, *pages, refusal(503, "no_quorum")):
            for last in (refusal(401, "unauthenticated"), Step(404, "No route")):
                self.play(first, last)
                with self.subTest(first=first, last=last):
                    self.assertEqual(self.write("cancel"), (504, "outcome_unknown"))

    def test_a_refused_token_leaves_doubt_since_a_proxy_may_have_tried_twice(self) -> None:
        for last in (refusal(401, "unauthenticated"), refusal(403, "forbidden")):
            self.play(last)
            self.assertEqual(self.write("cancel"), (504, "outcome_unknown"))

    def test_an_opening_names_the_generation_that_it_is_told(self) -> None:
        seen = self.play(mismatch(7), OPENED)
        self.assertEqual(self.write("sessions", worker="w"), (200, OPENED.body))
        self.assertEqual((seen[0].replaces, seen[-1].replaces), ("0", "7"))

    def test_a_refusal_from_the_operations_record_ends_the_doubt(self) -> None:
        self.play(LOST, refusal(404, "task_not_found"))
        self.assertEqual(self.write("cancel"), (404, "task_not_found"))

    def test_another_clusters_node_is_passed_over_unless_all_are(self) -> None:
        self.play(refusal(421, "wrong_cluster"), Step())
        self.assertEqual(self.write("cancel")[0], 200)

        self.play(refusal(421, "wrong_cluster"))
        self.assertIn(self.write("cancel")[0], (421, 504))  # A busy machine may lose a copy.

    def test_an_answer_that_is_cut_anywhere_is_asked_for_again(self) -> None:
        for cut_at in range(1, 110):
            self.play(Step(cut_at=cut_at), Step())
            with self.subTest(cut_at):
                self.assertEqual(self.write("cancel"), (200, Step().body))

    def test_a_late_claim_is_checked_again(self) -> None:
        claimed = {"tasks": [CLAIM]}
        self.play(Step(body=claimed, delay_s=1.2), Step(body=claimed | REVOKED))
        self.assertEqual(self.write("claim", wait_ms=30_000)[1]["tasks"], [])

    def test_an_answer_that_stalls_at_any_byte_is_checked_again(self) -> None:
        clock, claimed = JumpingClock(), {"tasks": [CLAIM]}
        self.clocks = types.SimpleNamespace(time=clock.now, monotonic=clock.now, sleep=time.sleep)
        resolved = {"outcome": "done", "result": claimed}
        cases: list[tuple[str, object, object, object]] = [
            ("claim", claimed, claimed | REVOKED, {"tasks": []} | REVOKED),
            (
                "resolve",
                resolved,
                resolved | REVOKED,
                resolved | {"result": {"tasks": []}} | REVOKED,
            ),
            ("extend", {}, REVOKED, "stale_token"),
            ("sessions", {"held": [CLAIM]}, {"held": []}, {"held": []}),
        ]
        for verb, stale, current, expected in cases:
            for stalled in clock.stalls_at_each_byte(stale):
                self.play(stalled, Step(body=current))
                self.assertEqual(self.write(verb, wait_ms=30_000)[1], expected, stalled)

    def test_the_check_leaves_payloads_out_and_the_result_has_them(self) -> None:
        lean = {"tasks": [CLAIM | {"payload": None}]}
        seen = self.play(Step(body={"tasks": [CLAIM]}, delay_s=1.2), Step(body=lean))

        self.assertEqual(self.write("claim", wait_ms=30_000)[1]["tasks"], [CLAIM])
        self.assertEqual([sent.payloads for sent in seen[:2]], ["", "omit"])

    def test_a_replayed_extension_of_a_lost_task_fails(self) -> None:
        self.play(LOST, Step(body={"state": "claimed"} | REVOKED))
        self.assertEqual(self.write("extend"), (409, "stale_token"))

    def test_an_upload_may_take_longer_than_any_answer(self) -> None:
        class SlowLink(Handler):
            def read_body(self) -> bytes:
                time.sleep(7)
                return super().read_body()

        self.nodes = [f"127.0.0.1:{self.start(handler=SlowLink)}"]
        self.play(Step())
        self.assertEqual(self.write("enqueue", tasks="x" * 3_000_000)[0], 200)

    def test_its_connections_are_probed_and_close_with_a_reset(self) -> None:
        self.play(Step())
        with unittest.mock.patch("socket.socket.setsockopt") as set_option:
            self.write("cancel")

        options = {call.args[:2] for call in set_option.call_args_list}
        self.assertIn((socket.SOL_SOCKET, socket.SO_LINGER), options)
        self.assertIn((socket.SOL_SOCKET, socket.SO_KEEPALIVE), options)
        self.assertIn((socket.IPPROTO_TCP, socket.TCP_KEEPIDLE), options)

    def test_an_oversized_batch_is_not_sent(self) -> None:
        seen = self.play(Step())
        self.assertEqual(self.write("enqueue", tasks="x" * 5_000_000), (413, "too_large"))
        self.assertEqual(seen, [])
