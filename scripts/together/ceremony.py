"""An encoder, and the checks of what viewers play and the broadcaster records."""

import hashlib
import random
from pathlib import Path

import observe

SEGMENT_DURATION = 4  # seconds
LISTED_COUNT = 150  # as in the manual


class Encoder:
    """Writes segments of random bytes to the directory hls."""

    def __init__(self, seed: int, result: observe.Result) -> None:
        self.random, self.result = random.Random(seed), result
        self.segments: list[bytes] = []
        Path("hls").mkdir()

    def write_segment(self, is_last: bool = False) -> None:
        self.segments.append(self.random.randbytes(self.random.randint(100_000, 180_000)))
        Path(f"hls/{len(self.segments) - 1}.ts").write_bytes(self.segments[-1])
        indexes = range(len(self.segments))[-LISTED_COUNT:]
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{SEGMENT_DURATION}\n#EXT-X-MEDIA-SEQUENCE:{indexes[0]}\n"
        Path("playlist").write_text(text + "".join(f"#EXTINF:{SEGMENT_DURATION},\n{index}.ts\n" for index in indexes) + "#EXT-X-ENDLIST\n" * is_last)
        Path("playlist").rename("hls/live.m3u8")

    def check_played_segments(self, hashes: dict[int, bytes]) -> None:
        played = [hashes[number] for number in sorted(hashes)]
        expected = [digest for segment in self.segments if (digest := hashlib.sha256(segment).digest()) in played]
        self.result.record_check("segments are the encoder's, in its order", played == expected, f"{len(played)} segments")

    def check_recording(self, directory: Path) -> None:
        """Each part must be consecutive segments, and no segment may be in two."""
        recorded: list[int] = []
        for path in directory.glob("*.ts"):
            data = path.read_bytes()
            indexes = [index for index, segment in enumerate(self.segments) if segment in data]
            is_exact = bool(indexes) and data == b"".join(self.segments[indexes[0] : indexes[-1] + 1]) and set(indexes).isdisjoint(recorded)
            self.result.record_check("recording has consecutive segments", is_exact, f"{path}: {indexes}")
            recorded += indexes
        self.result.counts["segments recorded"], self.result.counts["segments encoded"] = len(recorded), len(self.segments)
