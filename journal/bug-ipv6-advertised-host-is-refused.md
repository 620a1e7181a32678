# An IPv6 address was refused as the advertised host

**Found by** the independent test of the operator's tools.

**How it showed.** `--advertised-host ::1` exited with 1. The Kubernetes manifest passes a pod's address in that form.

**Cause.** `Addresses.parseAddress` required brackets.

**Fix.** A value that is an IPv6 address as a whole needs none.

**Cost.** None.

**Test.** `AddressesTest`.
