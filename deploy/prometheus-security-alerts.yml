# Alert rules for nodes with a [security] table.
groups:
  - name: headwater-security
    rules:
      - alert: HeadwaterCertificateExpiring
        expr: headwater_node_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}."
          runbook: docs/operating/security.md#certificates
      - alert: HeadwaterSecurityReloadFailed
        expr: headwater_node_security_reload_failed > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A changed certificate, key or users file of {{ $labels.node }} is invalid."
          runbook: docs/operating/security.md#certificates
