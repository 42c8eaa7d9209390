# An example. Put in the addresses of your own machines, and set `enabled` under [metrics] in
# cluster.toml. The rules and the dashboard expect the job's name and one cluster to a Prometheus.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: glockworks
    static_configs:
      - targets: ["10.0.0.1:7410"]
        labels: { role: store }
      - targets: ["10.0.0.2:7411", "10.0.0.3:7411", "10.0.0.4:7411"]
        labels: { role: master }
      - targets: ["10.0.1.1:7412", "10.0.1.2:7412"]
        labels: { role: node }
