"""The benchmarks of scripts/benchmark.py. Each module has SIZE in bytes, optionally FILE_COUNT, and measure, which returns its figures."""
