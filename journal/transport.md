# Transport: TLS provider, framing and handshake

## Problem

A worker on one core opens or accepts 200 connections in a new JVM, all with mutual TLS, and must go on sending heartbeats.
The same connections carry the shuffle.

## Measurement

`PlatformBenchmark DIRECTORY transport NEVER|ALWAYS`, pinned to one vCPU of a shared AMD EPYC guest (load average 10), with both ends
in one new JVM. The figures are process CPU, JIT included, in three alternating runs. `-Dio.netty.handler.ssl.noOpenSsl=true` selects the JDK.

| Variant | 200 handshakes, s | First GiB, s | Third GiB, s |
| --- | --- | --- | --- |
| No TLS | 0.70, 1.02, 0.59 | 2.00, 1.91, 2.62 | 1.44, 0.65, 1.16 |
| BoringSSL (chosen) | 2.40, 1.87, 3.46 | 4.01, 4.70, 7.87 | 1.50, 1.15, 1.65 |
| JDK | 9.20, 6.76, 9.92 | 6.29, 6.59, 8.79 | 2.22, 2.00, 2.60 |

BoringSSL's handshakes cost a third of the JDK's. The cost is a native library, shipped for Linux on x86-64 only; elsewhere the JDK is used.
Once compiled, TLS adds 0.1 to 0.5 s for each GiB, which is all that `Encryption.NEVER` saves. In a profile of the TLS run,
AES-GCM was 6% of the samples, the socket calls 17%, and filling the new frame arrays 6%. So the cipher is not worth tuning.
The first GiB is slow because the compiler shares the core. A real network was not measured.

## Framing

Netty's `LengthFieldBasedFrameDecoder` accumulates a frame and the listener would copy it again, so `FrameReader` fills the
frame's array directly. Senders' heap buffers must be copied to direct memory once anyway. `FrameQueue` does that on the event loop,
256 KiB at a time and only while the socket is writable, which also merges small frames into one system call and bounds direct memory.
The stock codec was not measured.

## Handshake

A plain mutual challenge-response can be relayed on loopback: a local process binds the port of a dead worker, forwards the handshake
to a live one, and then owns an authenticated stream. A code on each frame would stop that, at the cost of hashing the shuffle.
Putting the dialed address under the handshake's HMAC costs nothing. The price is that a proxy must be the advertised address.

All nodes share one certificate. One for each node would need the CA's key at every scale-out, and would protect nothing, since all nodes share the secret.
