# A name that differed by a dash and a space was not found

Topic: The API

Found by a model testing the dashboard.

**How it showed.** `PALLET-003456` was held, and `pallet 003 456` gave "Nothing is held".

**Cause.** Names were compared without their spaces, or without their dashes, but never without both.

**Fix.** They are compared without both. Where either has a dash between two digits, the other must have a dash or a space, which is the manual's rule.

**Cost.** None.

**Test.** `NameSearchTest.aLockIsFoundInAnyAlphabetsCaseAndWithAnyDash`.
