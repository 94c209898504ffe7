# A new emulated router drops its first packets

- **Found by** a run of the tests on a loaded machine, in which `TestRoutersMapAndFilterAsConfigured` failed once.
- **Symptom.** The home socket timed out waiting for its first response. With three copies of the test running at once, 8 of 88 runs failed in that way.
- **Cause.** The end of a veth pair that is set up first has no carrier, and drops every packet until a kernel worker has processed the
  other end's. That worker needs the lock that all network configuration takes, so under load it ran after the setup had returned. The
  first packets of a scenario could be lost in the same way.
- **Fix.** The setup waits until each veth device reports that it is up. The test is unchanged, and passed 72 of 72 runs under the same load.
- **Wrong guess.** That packets of different senders were reordered. Twelve routers that repeated the test's exchange for 25 s reordered none.
