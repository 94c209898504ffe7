# A request for a fragment that crossed one for a piece ended an honest session

- **Found by** a model that tested 0.5.0 and wrote none of the code.
- **Symptom.** "swap protocol violation" within five barters of a slow newcomer. Entry history 49900042 had shown it first.
- **Cause.** The partner's timeout had ended its side of the barter. Requests that cross agree a swap, but these two could not.
- **Fix.** Each side takes the other's request for a rejection. Both see the same two requests, so no message is needed.
- **Test.** `TestRequestForAFragmentThatCrossesOneForAPieceEndsNoSession`
