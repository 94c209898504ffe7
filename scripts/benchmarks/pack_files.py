"""Creates, compares and reads the files of a pack."""

import filecmp
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial
from pathlib import Path

RANDOM_STRIDE = 256 << 10
CHUNK_FILE_COUNT = 100
READ_SIZE, RANGE_SIZE, READER_COUNT = 1 << 20, 256 << 20, 8


def write_sparse_file(path: Path, size: int) -> None:
    """Writes only enough random bytes to make all pieces differ, so that a pack of 48 GB needs no second 48 GB."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("wb", buffering=0) as file:
        file.truncate(size)
        for offset in range(0, size, RANDOM_STRIDE):
            os.pwrite(file.fileno(), os.urandom(min(16, size - offset)), offset)
    os.utime(path, (time.time() - 3600,) * 2)  # Otherwise publish waits for the file to stop changing.


def write_pack(directory: Path, size: int, file_count: int) -> None:
    """Writes sparse files with log-normal sizes, 100 in each directory."""
    generator = random.Random(file_count)
    weights = [generator.lognormvariate(0, 2) for _ in range(file_count)]
    scale = size / sum(weights)
    paths = [directory / f"{index // 100:04}" / f"{index:06}.bin" for index in range(file_count)]
    with ProcessPoolExecutor() as pool:
        list(pool.map(write_sparse_file, paths, [max(1, round(weight * scale)) for weight in weights], chunksize=CHUNK_FILE_COUNT))


def list_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]


def require_equal_files(source_directory: Path, output_directory: Path) -> None:
    names = [os.path.relpath(path, source_directory) for path in list_files(source_directory)]
    chunks = [names[start : start + CHUNK_FILE_COUNT] for start in range(0, len(names), CHUNK_FILE_COUNT)]
    with ProcessPoolExecutor() as pool:
        for _, different, unreadable in pool.map(partial(filecmp.cmpfiles, source_directory, output_directory, shallow=False), chunks):
            if different or unreadable:
                raise RuntimeError(f"{output_directory} has other bytes for {different + unreadable}")


def evict_files(directory: Path) -> None:
    """Drops the synced contents of the files below directory from the page cache."""
    for path in list_files(directory):
        try:
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        except FileNotFoundError:  # A running member has renamed it.
            pass


def read_range(start: tuple[Path, int]) -> None:
    buffer = bytearray(READ_SIZE)
    with start[0].open("rb", buffering=0) as file:
        file.seek(start[1])
        for _ in range(RANGE_SIZE // READ_SIZE):
            if file.readinto(buffer) < READ_SIZE:
                return


def time_cold_read(directory: Path) -> float:
    """Returns the seconds in which READER_COUNT threads read every file below directory from the disk."""
    starts = [(path, offset) for path in list_files(directory) for offset in range(0, path.stat().st_size, RANGE_SIZE)]
    evict_files(directory)
    start = time.monotonic()
    with ThreadPoolExecutor(READER_COUNT) as pool:
        list(pool.map(read_range, starts))
    return time.monotonic() - start


def time_synced_rewrite(path: Path, batch_size: int) -> float:
    """Returns the seconds in which one thread writes a file's size over it, with a sync after each batch."""
    batch, size, start = os.urandom(batch_size), path.stat().st_size, time.monotonic()
    with path.open("r+b", buffering=0) as file:
        for offset in range(0, size, batch_size):
            file.write(memoryview(batch)[: size - offset])
            os.fdatasync(file.fileno())
    return time.monotonic() - start
