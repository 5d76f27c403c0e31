# The dashboard and the alerts rely on the job name and the role label.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: kvbridge
    scheme: https
    tls_config:
      ca_file: /etc/kvbridge/ca.pem
      cert_file: /etc/kvbridge/prometheus.pem
      key_file: /etc/kvbridge/prometheus-key.pem
    static_configs:
      - targets: ["10.0.0.1:20180", "10.0.0.2:20180", "10.0.0.3:20180"]
        labels: {role: adapter}
      - targets: ["10.0.0.1:2389", "10.0.0.2:2389", "10.0.0.3:2389"]
        labels: {role: placement}
