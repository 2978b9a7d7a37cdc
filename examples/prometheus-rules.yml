# Alerts for one lake. Scrape /metrics of a console, and of every relay and maintainer, in jobs whose
# names begin with "ledgerline". The console judges the whole lake, so it also tells of dead servers.
groups:
  - name: ledgerline
    rules:
      - alert: LedgerlineLakeNotWell
        expr: max by (cause) ({__name__=~"ledgerline_(console|maintain|relay)_problems"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The lake is not well: {{ $labels.cause }}"
          description: Run `ledgerline status`, which says where, and what to do.

      - alert: LedgerlineUnwatched
        expr: absent(ledgerline_console_problems)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: No console is scraped, so a dead relay or maintainer would go unnoticed
          description: Start `ledgerline console`, and scrape its /metrics.

      - alert: LedgerlineServerDown
        expr: up{job=~"ledgerline.*"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped"
          description: Start it again, or check its token and its certificate.

      - alert: LedgerlineCommitsSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(ledgerline_relay_call_seconds_bucket[5m]))) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "One call in a hundred takes over a second at the relay {{ $labels.instance }}"
          description: Look at the bucket's latency first, and then at the relay's cores.

      - alert: LedgerlineCallsTurnedAway
        expr: rate(ledgerline_relay_overloaded_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The relay {{ $labels.instance }} is turning calls away"
          description: Nothing is lost, but commits wait. Start more relays, or lower the load.
