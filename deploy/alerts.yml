# Prometheus rules for every check of `tess grid --check`, and for backups and factories. See docs/operators/monitoring.md.
groups:
  - name: tess
    rules:
      - alert: TessNoLeader
        expr: absent(tess_matchmaker_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No matchmaker leads.
          action: >-
            Running jobs go on and keep their outputs, but nothing starts or commits. Start the stopped
            matchmakers. If all run, read why they wait in their logs: after a full restart they wait for every
            member, until you declare one lost (docs/operators/recovery.md).
      - alert: TessQuorumNoMargin
        expr: max(tess_grid_problems{check="quorum"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: One more matchmaker failing stops all commits.
          action: >-
            `tess grid` shows which are down. Start them, or replace one by joining a new machine under the same
            name. Do not restart the others meanwhile.
      - alert: TessMatchmakerNotVoting
        expr: max(tess_grid_problems{check="vote"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A matchmaker is down or has not caught up.
          action: >-
            `tess admin quorum` says why. Start or replace it, and take no other matchmaker down until `tess grid
            --check` passes.
      - alert: TessOutputsLost
        expr: max(tess_grid_problems{check="lost"}) > 0
        labels: {severity: critical}
        annotations:
          summary: No store has some committed outputs.
          action: >-
            `tess grid --check` names their tasks and jobs. Start a store on its old disk if that still exists.
            Otherwise have the owners `tess rm` those jobs and run them again.
      - alert: TessSingleCopy
        expr: max(tess_grid_problems{check="single_copy"}) > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: Some outputs have one copy, or are not yet known to have two.
          action: >-
            Bring the stopped store back, or replace it. The others repair by themselves if two are up and have
            room. Take no other store down until `tess grid --check` passes.
      - alert: TessNoCommits
        expr: max(tess_grid_problems{check="no_commits"}) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Jobs are due to commit and none does, or a region keeps losing its work.
          action: >-
            Check in `tess grid` that two stores are up and not full, and that pilots can reach them. `tess why
            TASK` explains one task. If `tess grid --check` names a region, check its link and its machines' load.
      - alert: TessStoreNearlyFull
        expr: max(tess_grid_problems{check="store_space"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A store is nearly full and the others lack room, or its disk is full.
          action: >-
            Add a store or enlarge its disk, or have users `tess rm` finished tasks. With fewer than two stores
            taking uploads, no new job starts; none loses a try.
      - alert: TessSiteFailing
        expr: max(tess_grid_problems{check="site"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: A site's pilots fail to start or to work.
          action: >-
            `tess grid` gives the factory's last error. Ask the site's admin to run `tess pilot --check` on a
            worker. The factory backs off and tries again by itself.
      - alert: TessCertificateExpiring
        expr: max(tess_grid_problems{check="certificate"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A server's certificate expires within two weeks.
          action: >-
            Servers renew their own after 30 of their 90 days, so this one's renewals are failing. Read its log
            and check its clock; a restart renews at once.
      - alert: TessServerTrouble
        expr: max(tess_grid_problems{check="server"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A server reports a problem, or is down with no other to take its place.
          action: >-
            `tess grid --check` names it and the cause. A region with no relay runs nothing; one with no cache,
            or a grid with no origin, makes jobs wait for data.
      - alert: TessSlowServer
        expr: max by (server) (max_over_time(tess_grid_slow_server[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A server is far slower than its peers, and others go around it.
          action: >-
            `tess grid --check` says who does. If they are all in one region, look at the network between them;
            otherwise at the server's disks, link and load. It is taken back by itself.
      - alert: TessDeliveriesDelayed
        expr: max(tess_deliveries_delayed) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Some outputs are not reaching their destination.
          action: >-
            `tess status --all-users` gives the cause, such as a destination that is down or full, or an expired
            credential. Nothing is lost, but outputs that were to leave the stores stay there.
      - alert: TessBackupOld
        # Looking back keeps it firing through an election.
        expr: time() - max(max_over_time(tess_backup_timestamp_seconds[10m])) > 48 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No backup has been saved for two days, or ever.
          action: >-
            Run `tess admin backup FILE` daily, and keep the file away from the matchmakers. With none, losing their
            disks loses the queue. An old one is enough only while the stores have the log.
      - alert: TessFactorySilent
        # A factory that has been retired is forgotten after a day.
        expr: time() - max by (site, factory) (max_over_time(tess_factory_cycle_timestamp_seconds[1d])) > 15 * 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A factory has stopped, hangs, or cannot be scraped.
          action: >-
            Start it again, or ask the site's admin to. Its pilots work on, but no new ones start there.
