# W1306: Behind a proxy, one caller stops all payments, and a follower dies

**How it showed.** Behind the guide's nginx block, one caller whose clock was ahead got 48 of 60 good payments a 502. Behind a proxy that allows a request 15 s, `follow()` threw on a quiet feed, in both clients.

**Found by** replaying reports on other services.

**Cause.** By nginx's default, one 503 takes a server out for 10 s, and a key that is dated ahead gets a 503 from each. Our test of faults had `max_fails=0` in a block of its own. The follower always waited 20 s.

**Fix.** The guide's block has `max_fails=0`, and a short timeout for connecting, since a dead machine is now tried every time. Another code for that key would mend one cause only: a 503 may also be about one book, or one old key.

A poll that fails is repeated with no wait, which any proxy lets through. The follower then halves its wait, and lets it grow by 1% a poll, so that a gateway's restart does not shorten it for good. An option would have left the default broken.

**Tests.** `test_behind_the_guides_nginx_no_caller_takes_a_gateway_from_the_others`, which takes the block from the guide, and "a follower waits less once a poll is cut off" in each client.
