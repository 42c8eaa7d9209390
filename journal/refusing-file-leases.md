+++
topic = "kernel"
+++

# Refusing file leases

**Conclusion.** `mount` refuses while `fs.leases-enable` is 1, unless the configuration says `allow_file_leases = true`. The package ships the sysctl, and no program of ours changes it.

## The problem

The kernel grants `F_SETLEASE` with no request. So two nodes [each told a program that it alone had a file open](bugs/lease-two-holders.md), and the daemon's own open [broke a lease](bugs/store-breaks-own-lease.md).

| Option | Result |
|---|---|
| A BPF program that refuses the call | The test machine loads none |
| A guard descriptor for each open file | Tried. It gave `ETXTBSY` and false `inotify` events to programs that took no lease |
| A note in the documents | What 0.1.0 did. It cures nothing |
| `mount` sets the sysctl itself | It would silently take oplocks and delegations from the machine's other file systems |
| **`mount` insists on the sysctl** | `F_SETLEASE` gives `EINVAL`, on Linux 6.1 and 6.12 in a guest. The cost is the same, but the operator chooses it |

The package does not apply the file as it is installed, just as it starts no service. The refusal's message gives the command.

## `up`

A trial cluster must not change its machine, so `up` once wrote `allow_file_leases = true`. That made two holders the default, so it now refuses as `mount` does, unless it is given the flag. A folder from 0.1.0 has no such line, and a missing line there means true. I first meant to have `up` add the line,
but `grow` also rewrites the file, and `mount` can be run on such a folder by hand. One rule as the file is read covers all three.

## The test

The setting is one for the whole machine, so [`tests/guest/leases.sh`](../tests/guest/leases.sh) runs in an emulated one. It sees two holders with the opt-out, the refusal without it, and `EINVAL` on both nodes with the package's file.
Both kernels together took 23 s on a busy host, and 7 s by the guest's clock.

That clock counts instructions, so the host's load cannot end a lease. The price showed in the first run, where `up` lacked GNU `stat` and polled for its 90 s: that took four minutes.

## What is left

The setting is read once. Root can turn leases on afterwards, and the node does not notice.
