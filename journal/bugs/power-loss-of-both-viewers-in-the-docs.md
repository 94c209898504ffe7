# The design said that a loss of power can and cannot exhaust a pair of viewers

- **Found by** a model that compared the documents of 0.5.0.
- **Cause.** The limit was written when the spool was not synced. 875da1b5 synced each piece before it counts as held, and left the sentence.
- **Fix.** The sentence is gone. The product kept the stronger statement already.
- **Test.** `TestViewersThatLosePowerTogetherKeepTheirPairs` cuts the power of eight simulated viewers at once, three times. With the spool's sync removed, all eight stop playing for good.
