# A gateway change during a problem download stopped the worker

**Found by** an independent model tester of the worker and weight delivery.

**Symptom.** The worker stayed at "downloading the problem set" with no samples and no warning.

**Cause.** A new gateway connection closes the HTTP session. aiohttp then cancels the read timeout of an open
response and does not wake its reader.

**Fix.** `HttpTransport.close` fails every open response, so each caller retries. This covers added problem
sets and indexes too.

**Test.** `tests/integration/weights/test_transport_expiry.py`.
