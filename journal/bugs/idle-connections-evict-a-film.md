# Idle connections of a device without the link ended a film

A model that tested 0.5.0 and wrote none of the code found it. The response stopped after 4 of 40 MB.

**Cause:** the limit closed the connection whose state had changed longest ago, which is the playing one.

**Fix:** a response of a file keeps its connection. Evicting idle ones first would not do, because a stranger can keep a request active.

**Test:** `TestSilentSocketsEvictNoKeptResponse`.

**Cost:** None.
