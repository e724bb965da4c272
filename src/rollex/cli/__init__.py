"""The `rollex` command. Each command imports its role only when it runs, so start-up is fast."""
