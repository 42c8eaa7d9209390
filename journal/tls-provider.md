+++
topic = "store"
+++

# Which cryptography, and how it is fed

Every byte that a node reads is encrypted once and decrypted once, at over 1 GB/s in the main job.

AES-128-GCM sealing in place, one core of an AMD EPYC with VAES, two runs of a throwaway loop:

| | 16 KiB records | 128 bytes |
|---|---|---|
| ring 0.17.14 | 5.5, 5.4 GB/s | 99 ns |
| aws-lc-rs 1.20 | 9.7, 9.8 GB/s | 134 ns |

Chose aws-lc-rs (bbd3ebf): 35 ns on a small message is nothing beside its system call, it built with a C
compiler alone, and the etcd client can use it too.

rustls reads 4 KiB at a time, and by default takes 64 KiB a write. We put a buffer under it and lifted
that limit; this was reasoned about, not measured. A record layer of our own would save two copies. In a
profile of the store under the farm's mix, `memmove` was 4% of the event loops' time and the cipher 6%,
which does not justify owning such code. This kernel has no kernel TLS.

One surprise: `qemu-img` refuses a client certificate that does not permit key encipherment, even an
elliptic-curve one for TLS 1.3. The test against the real tool found that.
