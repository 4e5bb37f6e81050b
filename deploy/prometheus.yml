# Scrapes a grid. Put in your own servers; docs/operators/monitoring.md says how to get ca.pem.
rule_files: [alerts.yml]
scrape_configs:
  - job_name: matchmaker # all of them, since only the leader has the grid's figures
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: matchmaker.tess}
    static_configs:
      - targets: [central1.example.org:7440, central2.example.org:7440, central3.example.org:7440]
  - job_name: store # and likewise for each other role
    scheme: https
    tls_config: {ca_file: ca.pem, server_name: store.tess}
    static_configs:
      - targets: [central1.example.org:7444, central2.example.org:7444, central3.example.org:7444]
  - job_name: factory # at the address that its site.yaml gives as metrics
    static_configs:
      - targets: [factory.example.org:7446]
