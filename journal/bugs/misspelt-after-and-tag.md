# A slip in the heading `after` or `tag` went into the payload

Topic: Import

**Found by** a model that ran a shift from the command line.

**How it showed.** With the heading `Afer`, `Predecessor ID` or `Tags`, `import` exited with 0. An order could be shipped before it was picked, or a recall found nothing.

**Cause.** `Field` allowed no slips in these two names, since `after` is an ordinary word and `tag` is one letter from many.

**Fix.** The whole heading, less an ending such as `ID` or `2`, is tested for a slip from `after` and its synonyms, so `Ship after` still passes. A second such column beside `after` is refused too.
For `tag`, doubled, swapped and plural forms count, but not `Tax` or `Tab`.

**Tests.** `ImportReadingTest.aNearMissOfAFieldsNameIsRefused`, `ambiguousTables` and `anOrdinaryTableIsNotRefused`.

A second model got `Prereq`, `Preceded by`, `After Order No` and `Tah` into the payload. Those and their like are now refused too. No list has every synonym, so `import` also prints the columns that go into the payload.
