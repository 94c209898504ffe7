# Closing the connections exceeded the total

A model that tested the servers and wrote none of the code found it. With 6,000 members connected at a total of 25 MB, 102% was sent. A close costs about 130 bytes, and the headroom was 1% of the total for any number of connections.

The limiter now keeps the cost of closing every open connection, and each server leaves it unspent. Test: `TestTotalCoversTheCloseOfEveryConnection`.
