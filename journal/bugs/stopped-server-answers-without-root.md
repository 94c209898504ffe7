# A server without root answered connection attempts at its total

The documents admitted it. The kernel's answers to every member's attempts were paid for and not counted.

Recent kernels refuse a filter on a TCP socket to a process without `CAP_NET_ADMIN`. The server then demands a hop limit of 255 on that socket, which needs no capability and which no packet has after passing a router. Test: `TestHeldPortAnswersNothingWithoutCapabilities`, which shows the fault only on such a kernel.
