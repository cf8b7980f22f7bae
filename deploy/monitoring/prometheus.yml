# Scrapes the nodes of one mesh. The alerts and the dashboard expect the job to be named repmesh.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: repmesh
    authorization:
      # One of api.read_tokens, the same on every node.
      credentials_file: repmesh.token
    # For nodes on other machines, scrape their api.tls_listen:
    # scheme: https
    # tls_config: {ca_file: repmesh-ca.pem}
    static_configs:
      - targets: ["127.0.0.1:7400"]
