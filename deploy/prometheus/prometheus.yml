# For the three machines of docs/operations.md. Each process's port is `metrics` in its file.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quorate
    static_configs:
      - targets: ["db1:7410", "db2:7410", "db3:7410"]
        labels: {role: node}
      - targets: ["db1:7412", "db2:7412", "db3:7412"]
        labels: {role: control}
      - targets: ["db1:7415", "db2:7415", "db3:7415"]
        labels: {role: gateway}
