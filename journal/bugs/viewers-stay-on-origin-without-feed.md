# Viewers stayed on an origin without a feed

- **Found by** a model that tested live streaming and wrote none of the code.
- **Symptom.** The broadcaster lost the origin that all six viewers used, and nothing played for 60 s.
- **Cause.** A viewer left only on a newer piece or announcement, and that is renewed every four minutes.
- **Fix.** An origin tells its viewers after 2.5 chunk durations without a chunk. They try each other origin, and again every minute.
- **Cost.** If the broadcaster has failed and no standby follows, each search costs every viewer a handshake at each origin.
- **Test.** `TestOriginTellsItsViewersThatItHasLostTheFeed`, `TestViewerTriesEachOtherOriginBeforeItAcceptsALostFeed`
