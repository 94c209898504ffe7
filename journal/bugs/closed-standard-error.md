# A server died when the reader of its log exited

A model that tested the servers and wrote none of the code found it. SIGPIPE ended `serve` at its next log line.

Servers now ignore that signal, and lose only the lines. Test: `TestServerRunsWithoutAReaderOfItsLog`.
