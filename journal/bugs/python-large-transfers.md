# Large requests never ended in Python and the recipe

Topic: The Python client

Found by a model testing the clients; the recipe's part by reading it.

**How it showed.** At 1 Mbit/s a legal batch was sent again and again. An oversized one never got its 413. An answer that was cut within its
headers ended the call, and crashed the recipe.

**Cause.** Hedged copies shared the link until each timed out. The client read only after it had sent all. The recipe gave a whole upload
6.4 s at most. `http.client` takes the end of the stream for the end of the headers.

**Fix.** No copy is sent while another moves, and a body has time by its size while its node answers pings. The size is checked first, a
refusal is read after a broken upload, and a second 408 on a steady link is reported. An answer without a length and a whole body is a lost
connection.

**Cost.** A large request leaves a frozen node after about 2.5 s, not 50 ms. Behind a balancer, and in the recipe, it takes up to a second
for each 250 KB and 100 KB.

**Test.** `LinksTest`, `RecipeTest`, `RetriesTest.test_an_answer_that_is_cut_anywhere_is_asked_for_again`.
