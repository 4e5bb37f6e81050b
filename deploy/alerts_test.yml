# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 5m
tests:
  - name: A backup falls due, stays so through an election, and is made
    interval: 5m
    input_series:
      - {series: 'tess_backup_timestamp_seconds{instance="a"}', values: 3600x620 stale}
      - {series: 'tess_backup_timestamp_seconds{instance="b"}', values: _x622 3600x13 190800x20}
    promql_expr_test:
      - {eval_time: 49h, expr: &backup 'count(ALERTS{alertname="TessBackupOld", alertstate="firing"})'}
      - {eval_time: 51h, expr: *backup, exp_samples: &firing [{value: 1}]}
      - {eval_time: 51h50m, expr: *backup, exp_samples: *firing}
      - {eval_time: 53h5m, expr: *backup}

  - name: One factory of three dies, and one hangs
    interval: 5m
    input_series:
      - {series: 'tess_factory_cycle_timestamp_seconds{site="sound", factory="slurm"}', values: 0+300x320}
      - {series: 'tess_factory_cycle_timestamp_seconds{site="dead", factory="slurm"}', values: 0+300x12 stale}
      - {series: 'tess_factory_cycle_timestamp_seconds{site="hung", factory="slurm"}', values: 0+300x12 3600x308}
    promql_expr_test:
      - {eval_time: 70m, expr: &factory 'count by (site) (ALERTS{alertname="TessFactorySilent", alertstate="firing"})'}
      - {eval_time: 90m, expr: *factory, exp_samples: [{labels: '{site="dead"}', value: 1}, &hung {labels: '{site="hung"}', value: 1}]}
      - {eval_time: 26h, expr: *factory, exp_samples: [*hung]}

  - name: A sound grid raises nothing, a failing site one alert, and so does the loss of the leader
    interval: 5m
    input_series:
      - {series: tess_matchmaker_leader, values: 1x24 0x6}
      - {series: 'tess_grid_problems{check="site"}', values: 0x12 1x11 stale}
      - {series: 'tess_grid_problems{check="lost"}', values: 0x24 stale}
    promql_expr_test:
      - {eval_time: 1h, expr: &all 'count by (alertname) (ALERTS{alertstate="firing"})'}
      - {eval_time: 2h, expr: *all, exp_samples: [{labels: '{alertname="TessSiteFailing"}', value: 1}]}
      - {eval_time: 2h20m, expr: *all, exp_samples: [{labels: '{alertname="TessNoLeader"}', value: 1}]}
