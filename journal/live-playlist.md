# The playlists that Pollen reads and serves

## Reading an encoder

The parser of gohlslib rejects a whole playlist for one tag: a media sequence above 31 bits, `EXTINF:0`, a date that it
cannot read. It also keeps only the last `EXT-X-MAP`, and its errors quote playlist text, which can hold a token. Rewriting
the text before parsing would have been a parser of its own, so `hls/playlist.go` reads the ten tags that Ingest needs.
gohlslib remains as the independent reader of the served playlist in tests.

Removing the query from logged URLs is not enough. Stream keys are in paths, and `net/http` quotes a `Location` header or a
malformed status line in its errors. Messages therefore name only the server and a cause from a fixed list.

A separate audio rendition cannot be seen in a media playlist, so the check reads the tracks of each segment.

## A player that is opened early

VLC 3.0.24 with dummy outputs read the real `hls.Server`, fed with a 4 s segment every 4 s plus up to 0.6 s. The figure is
the number of "PCR is called too late" events in each run of 16 to 19 segments, on a loaded machine.

| First playlist | MPEG-TS | fMP4 |
|---|---|---|
| One segment | 14 | |
| Withheld until the first segment's deadline | 12, 12 | |
| Two segments | 4, 12 | |
| Three segments | 1, 3 | |
| Three segments, and a constant target duration of 6 s | 3, 2 | |
| Four segments | 1, 7, 0 | |
| Five segments | 6, 9, 3 | |
| Three segments, and a reload waits for an imminent segment | 0 in six runs | 14 |
| Six segments, and that wait | | 0 |

The wrong guess was that a longer playlist always helps. VLC skips up to two segments at the start, so with three, four or
five it is three from the end. It reloads once per target duration, which is the period of the releases, so jitter
decides whether a reload finds a segment. Holding a reload for a segment that is due removes that.

Withholding the only playlist would list the first segments after their deadlines, where a monitor could not tell them
from late ones. So `live.m3u8` answers at once and `buffered.m3u8` waits.

A target duration of 1.5 segment durations would never have to change, but makes every player reload less often and start
6 s later. The feed signs the encoder's own value instead.

At an fMP4 discontinuity VLC restarted its demuxer without fetching the initialization section, and exited in both runs.
With that section in front of the segment it reached the end in every run.

## Caches and reloads

One old response from a cache looked like a restarted encoder and replayed 16 s. Sequence numbers cannot tell the two apart, and
nor can the text, because ffmpeg reuses both. Content alone fails when a restart encodes the same file again. A playlist that goes
back is therefore followed only if it is served twice and its newest segment is unknown, or if it keeps changing for four segments.
Seven segments now take 9 playlist requests and 7 segment requests.

## When the page starts to play

The page waited for three segments, so it played 17 s after publication. With blocking reloads hls.js fetches each segment at its
release, and the only margin needed is the time until the next one's deadline. The viewer states that time. The page pauses until
its buffer covers it, plays 4% faster with a second too much, and seeks with six.

Over eleven minutes on a loaded machine, Chromium stalled for 0.2 s in one of four runs and never in the others. From capture to
screen took 16.8 s, or 12.5 s with a deadline of 8 s.

## VLC with separate audio

Holding a reload for up to half a segment blocked VLC's demuxer: three stalls in nine minutes in one of two runs. A limit of 0.7 s
alone was worse, with up to ten in four minutes. VLC's source shows that it skips two listed segments and reloads only when it has
none left. With six segments for every container and that limit, ten runs of ten minutes had no stall.

## VLC at a change of fMP4 rendition

VLC 3 reads only the first `EXT-X-MAP`. Three ways to serve two switches in 38 s, from a test server:

| At the switch | VLC |
|---|---|
| A discontinuity, and the initialization section in front of the segment | Restarts its decoder and its clock. 12 s of media took 11.3 s |
| That section in front, without a discontinuity | Ignores it, and decodes garbage |
| Parameter sets in the first sample, without a discontinuity (kept) | Changes size on time |

The last is not valid for an `avc1` track. Converting the stream to `avc3` at the broadcaster would be, but would change what untested
players get, so only VLC is served that way. Every segment gets the parameter sets, because VLC may skip the one with the switch when it starts.
