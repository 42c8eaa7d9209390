+++
status = "open"
class = "hangs"
issue = "**etcd has no quorum if its configured addresses are its machines' second ones**, as addresses that move with a role are. Give etcd each machine's first address."
scripts = ["etcd-refuses-second-address"]
+++

# etcd cannot use an address that moves with its role

`certify` lists only the configured addresses in a certificate. etcd connects from its machine's first address, and its peers refuse one that the certificate lacks. No leader was elected in 20 s.

`--experimental-peer-skip-client-san-verification` cured it on etcd 3.4. In 3.7 that flag has lost its first word, so the fix must go by the version.

## The test

[`etcd-refuses-second-address`](../../tests/bugs/hangs/etcd-refuses-second-address.py) has routes give each member another source address. With `CONTROL=1` they elect a leader.
