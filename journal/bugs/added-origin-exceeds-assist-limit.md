# An added origin exceeded the assist limit

A model that tested the servers and wrote none of the code found it. The first origin had spent all of it, and the second spent its share again: 169% in all.

Origins now report their assist, also when they confirm a lowered share. Each stores the others' counts, and deducts what exceeds their shares. With three or more, each deducts all of that, so less than the limit may be used. Test: `TestAssistOfOtherOriginsBeyondTheirSharesIsKept`.
