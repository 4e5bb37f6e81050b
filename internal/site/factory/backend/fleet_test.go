package backend

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.org/tess/internal/platform/waittest"
)

func TestAFleetAgainstAMock(t *testing.T) {
	job, cfg, mock := startMockEC2(t)
	job.Disk, job.GPUs = 400<<30, 2
	cfg.InstanceType, cfg.InstanceTypes, cfg.Subnets, cfg.LaunchTemplate = "", []string{"a.large", "b.large"}, []string{"s-1", "s-2"}, "pilots"
	e, err := NewEC2(t.Context(), job, cfg, 0.25)
	check(t, err, os.WriteFile(mock.bin+"/cloud-init", []byte("#!/bin/sh\n[ \"$2\" = instance_id ] && echo $ID\n"), 0o755))
	started, err := e.StartBatch(t.Context(), "tess-a-1", 5)
	if !slices.Equal(started, []string{"tess-a-1.i-0", "tess-a-1.i-1"}) {
		t.Fatalf("with room for 2 of 5, it started %q: %v", started, err)
	}
	const pool = "LaunchTemplateConfigs.1.Overrides."
	contains(t, mock.request(), "Type=instant", "TotalTargetCapacity=5", "AllocationStrategy=price-capacity-optimized", "LaunchTemplateName=pilots",
		pool+"2.InstanceType=a.large", pool+"4.InstanceType=b.large", pool+"4.SubnetId=s-2", pool+"4.MaxPrice=0.25", pool+"4.BlockDeviceMapping.1.Ebs.VolumeSize=509")
	for i, name := range started {
		contains(t, awaitFile(t, filepath.Join(filepath.Dir(job.Program), name+".began")), "gpus=0,1\n")
		check(t, e.Stop(t.Context(), awaitListed(t, e, name, "running")))
		waittest.Until(t, "it has ended", mock.instances[i].ended.Load)
	}
	mock.full.Store(true)
	_, err = e.StartBatch(t.Context(), "tess-a-2", 1)
	if contains(t, fmt.Sprint(err), "InsufficientInstanceCapacity"); !errors.Is(err, ErrRefused) {
		t.Errorf("an empty fleet gave %v", err)
	}
}

func TestAnInstanceGetsAVolumeForItsPilotsDisk(t *testing.T) {
	job, cfg, mock := startMockEC2(t)
	job.Disk = 400 << 30
	e, err := NewEC2(t.Context(), job, cfg, 0.25)
	mock.full.Store(true)
	check(t, err, e.Start(t.Context(), "tess-a-1"))
	contains(t, mock.request(), "BlockDeviceMapping.1.DeviceName=xvda", "BlockDeviceMapping.1.Ebs.VolumeSize=509", "Ebs.DeleteOnTermination=true")
}
