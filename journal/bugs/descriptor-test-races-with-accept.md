# A test of the descriptor reserve failed now and then

- **Found by** a model that ran the test suite on a busy machine.
- **Symptom.** `TestInboundSocketsLeaveDescriptorsToFiles` failed after 63 to 366 passes in four loops.
- **Cause.** The test, not the product. It filled the descriptor table while the endpoint made its first `accept`. That call reserves a descriptor even if it fails,
  which explains the gap of one that every failing run had. The inbound socket then got a descriptor below the reserve, and was rightly kept.
- **Fix.** A first connection replaces two of the duplicates, and fills the gap. The limit and the assertion are unchanged.
- **Test.** It passed 32,000 times, and fails if the reserve begins four descriptors later.
