# On a slow uplink a command reported "no answer" from a server that had its change

- **Found by** a model that tested the documented limits and wrote none of the code.
- **Symptom.** After an `invite` of 120,000 behind 2 Mbit/s, the command named the coordinator as unconfirmed, although that process had saved the log.
- **Cause.** A coordinator left the 30 s deadline of a connection's first message in force for the whole transfer. So one without an origin could never get a large log over such a link. The first guess was another fault, which the simulated network confirmed, but whose fix left the reproduction failing: the wait for the receipt began when the last part entered the socket's buffer, and was a fixed 20 s. The buffer holds megabytes.
- **Fix.** A transfer clears that deadline. Each wait of a transfer counts from the last acknowledged byte. A server that stops still times out after 20 s.
- **Left.** A command still sends the log once to each role of one `serve`. Sending in turn would add a handshake and two round trips to every command, to save time on rare large entries.
- **Test.** `TestTransferTimesOutOnlyWithoutProgress`, on the simulated network.
- **Cost.** A goroutine for each message of a transfer.
