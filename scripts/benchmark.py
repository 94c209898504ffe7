#!/usr/bin/env python3
"""Runs benchmarks on real processes over loopback, and prints one JSON object for each run. It needs Linux and no root.

Each module of the package "benchmarks" with a function measure(Workspace) is one, and its docstring says what it measures.
"""

import argparse
import importlib
import json
import pkgutil
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path
from types import ModuleType

sys.dont_write_bytecode = True

import benchmarks  # noqa: E402
from benchmarks.workspace import REPOSITORY, Workspace  # noqa: E402

SIZE_UNITS = {"kB": 10**3, "MB": 10**6, "GB": 10**9}


def parse_size(text: str) -> int:
    return int(float(text[:-2]) * SIZE_UNITS[text[-2:]]) if text[-2:] in SIZE_UNITS else int(text)


def load_benchmarks() -> dict[str, ModuleType]:
    modules = {entry.name: importlib.import_module(f"benchmarks.{entry.name}") for entry in pkgutil.iter_modules(benchmarks.__path__)}
    return {name: module for name, module in modules.items() if hasattr(module, "measure")}


def run_benchmark(module: ModuleType, program: Path, options: argparse.Namespace) -> dict[str, object]:
    size, file_count = options.size or module.SIZE, options.files or getattr(module, "FILE_COUNT", 1)
    with tempfile.TemporaryDirectory(dir=options.directory) as directory:
        with closing(Workspace(program.resolve(), Path(directory).resolve(), size, file_count, options.libtorrent)) as workspace:
            figures = module.measure(workspace)
    return {"bytes": size, "files": file_count} | {key: round(value, 3) if isinstance(value, float) else value for key, value in figures.items()}


def main() -> None:
    modules = load_benchmarks()
    summaries = "\n".join(f"  {name:14} {str(module.__doc__).splitlines()[0]}" for name, module in modules.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"benchmarks:\n{summaries}", formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("names", nargs="+", choices=[*modules, "all"], metavar="NAME", help='a benchmark, or "all"')
    parser.add_argument("--size", type=parse_size, help="of the pack, such as 48GB (default: the benchmark's own)")
    parser.add_argument("--files", type=int, help="the number of files in the pack (default: the benchmark's own)")
    parser.add_argument("--program", type=Path, action="append", help="a pollen executable; several are run alternately (default: build this tree)")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--directory", type=Path, help="on the disk to measure (default: the temporary directory)")
    parser.add_argument("--libtorrent", metavar="PYTHON", help="also run libtorrent with this interpreter, where a benchmark can")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as build_directory:
        if not options.program:
            subprocess.run(["go", "build", "-o", f"{build_directory}/", "./cmd/pollen"], cwd=REPOSITORY, check=True)
        for name in modules if "all" in options.names else options.names:
            for program in (options.program or [Path(build_directory, "pollen")]) * options.repeats:
                label = {"benchmark": name} | ({"program": str(program)} if options.program else {})
                print(json.dumps(label | run_benchmark(modules[name], program, options)), flush=True)


if __name__ == "__main__":
    main()
