import copy
import pickle
import statistics
import unittest
from decimal import Decimal

from viewq import exact


class ExactTest(unittest.TestCase):
    def test_numbers_keep_their_digits(self) -> None:
        text = b'{"a":[1.10,12345678901234567890,1e-7,1E+400,-0,-0.0,' + b"9" * 5_000 + b"]}"
        value = exact.decode(text)

        for twin in (value, copy.deepcopy(value), pickle.loads(pickle.dumps(value))):
            self.assertEqual(exact.encode(twin), text)
        self.assertEqual(value["a"][0] * 2, 2.2)
        self.assertEqual(Decimal(str(value["a"][0])).as_tuple(), (0, (1, 1, 0), -2))

    def test_statistics_of_numbers_can_be_sent(self) -> None:
        weights = exact.decode(b"[1.25,1.75]")
        results = statistics.mean(weights), statistics.variance(weights), exact.Number(2)

        self.assertEqual(exact.encode(results), b"[1.5,0.125,2.0]")

    def test_any_text_and_decimals_can_be_sent(self) -> None:
        sent = exact.encode(("倉\n", "\ud800", Decimal("2.50"), None, True))

        self.assertEqual(sent, '["倉\\n","\\ud800",2.50,null,true]'.encode())

    def test_what_json_cannot_say_is_refused(self) -> None:
        for value in (
            float("nan"),
            exact.Number(float("inf")),
            Decimal("Infinity"),
            {1: 2},
            {1},
            b"",
        ):
            with self.subTest(value), self.assertRaises((TypeError, ValueError)):
                exact.encode(value)
