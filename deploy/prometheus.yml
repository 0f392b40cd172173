# A Prometheus configuration for one cluster: see docs/operations.md. The files are relative to this one.
# `fenceline cluster targets` writes fenceline-targets.json, whose labels name each target's job.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: fenceline-members
    file_sd_configs: [{files: [fenceline-targets.json]}]
    relabel_configs: [{source_labels: [job], regex: fenceline-gateway, action: drop}]
    # The token in each host's FENCELINE_METRICS_TOKEN_FILE.
    authorization: {credentials_file: fenceline-members.token}

  - job_name: fenceline-gateways
    file_sd_configs: [{files: [fenceline-targets.json]}]
    relabel_configs: [{source_labels: [job], regex: fenceline-gateway, action: keep}]
    # A token with the access `metrics`, which can neither commit nor read resources.
    authorization: {credentials_file: fenceline.token}
    # For gateways without TLS, remove these two lines.
    scheme: https
    tls_config: {ca_file: gateway-ca.crt, server_name: fenceline-gateway}
