# The version number

Topic: Commands

Found by a model reading the manual's upgrade steps.

The build `6ff92d9` called itself 0.1.0, though its nodes refuse to pair with those of 0.1.0. Its archive had the same name and
folder, so the manual's steps unpacked it over the running release, and left both sets of jars in one `lib/`.

The version is now 0.2.0 in the poms, the Python package, the OpenAPI file and the manual. It costs nothing.
`CompatibilityTest.thisVersionHasNotTheNumberOfAnEarlierOne` compares it with the changelog's headings.
