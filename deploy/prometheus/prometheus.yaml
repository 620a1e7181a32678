# weir-token holds the output of: weir credentials token --directory CREDENTIALS
# The certificate must name the targets: weir credentials create --host NAME,NAME
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: weir
    scrape_interval: 15s
    scheme: https
    authorization: {credentials_file: weir-token}
    tls_config: {ca_file: ca.pem}
    static_configs:
      - targets: [coordinator-1.example.com:7400, coordinator-2.example.com:7400]
