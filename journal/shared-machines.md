# What three ledger machines carry with several cells

**Question.** One cell leaves six of each ledger machine's eight cores idle. With two or three cells on the same three machines, what are the step rate and the acknowledgement p99 at 40,000 and 80,000 workers,
what rate is sustained, and what happens at twice that? A 32-core machine cannot answer: the fleet and the gateways of 40,000 workers alone saturate it.
