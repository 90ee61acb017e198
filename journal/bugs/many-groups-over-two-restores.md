# A reader of hundreds of groups was sent past unread events

Topic: Feeds and searches

Left open by the model that [mended this for fewer groups](reader-away-over-two-restores.md).

**How it showed.** After two restores, the `next` of its 410 was past where the histories part.

**Cause.** Its cursor had no room for earlier stretches. A group that lacked the reader's last stretch then took its own older ones for the reader's past.

**Fix.** A group that has none of a cursor's stretches goes back to its oldest event. To keep that rare, a cursor writes a first stretch only where its mark differs from the previous group's, since its start and end follow from the rest. So two stretches of 500 groups fit. Release 0.3.0 still reads such a cursor.

**Cost.** If a cursor has no room for further stretches, or 0.3.0 made it, and its last stretch is undone whole, the reader gets events again after its 410.

**Tests.** `StretchesTest`.

A model testing this with 300 groups over four restores missed no event, but got up to 2,164 again after a 410.
