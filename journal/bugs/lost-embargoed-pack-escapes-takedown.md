# The search of a lost pack misses a released film

A model that tested a member's files and wrote none of the code found it. The takedown lists the concealed digest. The search now conceals each digest with every released key, and is repeated within 5 s of a new key. A member that gets the catalog before the key could [still confirm in between](lost-pack-confirms-before-its-key.md).

Test: `TestSearchOfALostPackFindsAConcealedDigestAndSkipsAForbiddenFile`.
