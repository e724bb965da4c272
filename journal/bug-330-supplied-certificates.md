# Three gaps with a supplied CA

**Found by** an independent model tester of the operator's tools.

**How it showed.** A gateway's certificate without the name in `gateway.urls` was accepted, and workers refused it. A second `prepare-root` without `--certificates` kept the old CA for good. A private key in `ca-certificate.pem` was copied to every host.

**Cause.** Only the host's own name was checked. The second root took the operator's file, which by then had both CAs. `init` copied that file's bytes.

**Fix.** Every command refuses a gateway's certificate that has no name of its cell's URLs, unless `gateway.certificate_file` is set. A root without the flag takes the newest root's CA, and the output says when the CA stays. Only certificates are copied.

**Cost.** None.

**Tests.** The last two of tests/unit/cluster/test_rotation.py.
