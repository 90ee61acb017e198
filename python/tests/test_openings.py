"""An opening names the generation that it replaces, and learns it from a refusal."""

import dataclasses

from scripted import OPENED, SILENT, ScriptedTest, mismatch


class OpeningsTest(ScriptedTest):
    def test_it_is_sent_again_under_its_key_with_each_generation_that_it_is_told(self) -> None:
        seen = self.play(mismatch(7), mismatch(9), mismatch(0), OPENED)

        self.assertEqual(self.zone.open_session("w").id, "s")

        self.assertEqual([copy.replaces for copy in seen], ["0", "7", "9", "0"])
        self.assertEqual(len({(copy.key, copy.client_port) for copy in seen}), 1)

    def test_the_refusal_of_any_hedged_copy_counts(self) -> None:
        seen = self.play(dataclasses.replace(mismatch(7), until_copies=2), SILENT, OPENED)

        self.zone.open_session("w")

        self.assertEqual([copy.replaces for copy in seen], ["0", "0", "7"])
