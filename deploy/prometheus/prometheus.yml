# What to add to Prometheus's own configuration. See docs/operator/monitoring.md.

rule_files:
  - alerts.yml

scrape_configs:
  # The rules expect this name. One console has the metrics of every process in the cluster, under an
  # address that no rebuild changes. Name a second, on another machine, so as not to depend on one.
  - job_name: keelhold
    scrape_interval: 15s
    static_configs:
      - targets: ["127.0.0.1:7800"]
