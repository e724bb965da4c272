# Each malformed request logged a traceback

**Found by** an independent model tester of the core.

**How it showed.** Twenty anonymous connections that sent control bytes in a header made a gateway log up to 0.85 MB a second.

**Cause.** aiohttp logs every parser error except that of a first request with an unknown method.

**Fix.** All HTTP servers share a logger that drops parser errors. The client still gets status 400, and a handler's exception is still logged.

**Cost.** None.

**Test.** `test_malformed_request_is_refused_without_a_log_entry`.
