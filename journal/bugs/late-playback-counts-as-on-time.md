# Late playback counts as on time

- **Found by** a model that read the documents of 0.5.0.
- **Symptom.** The page plays a segment up to 3 s after its deadline before it skips ahead, and [another player](../../docs/design/live-players.md#limits) chooses its own delay. All count as on time.
- **Cause.** The viewer counts a segment by its release to the player, not by the time at which the player shows it.
- **Not fixed.** README.md now says what the count means. Untried: name the count "released", or let the page report its lateness. There is no test, because it needs a browser.
