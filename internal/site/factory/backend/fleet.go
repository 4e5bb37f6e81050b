package backend

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"
)

// fleetTag marks an instance whose pilot is named for its id. A fleet's launch indexes begin again in each pool.
const fleetTag = "tess-fleet"

// Fleet reports whether EC2 is to choose among types or subnets.
func (c *EC2Config) Fleet() bool { return len(c.InstanceTypes)+len(c.Subnets) > 0 }

func orOne(many []string, one string) []string {
	if len(many) == 0 {
		return []string{one}
	}
	return many
}

// startFleet asks once for up to n instances, from the pools that are cheap and least likely to be taken back.
// Such a fleet replaces nothing, and needs no deleting.
func (e *EC2) startFleet(ctx context.Context, name string, n int, root *volume) (started []string, err error) {
	config := types.FleetLaunchTemplateConfigRequest{LaunchTemplateSpecification: &types.FleetLaunchTemplateSpecificationRequest{
		LaunchTemplateName: &e.cfg.LaunchTemplate, Version: aws.String("$Default"), LaunchTemplateSpecificationUserData: e.encodedUserData(name)}}
	for _, kind := range orOne(e.cfg.InstanceTypes, e.cfg.InstanceType) {
		for _, subnet := range orOne(e.cfg.Subnets, e.cfg.Subnet) {
			pool := types.FleetLaunchTemplateOverridesRequest{InstanceType: types.InstanceType(kind), SubnetId: optional(subnet), ImageId: optional(e.cfg.Image), MaxPrice: e.price()}
			if root != nil {
				pool.BlockDeviceMappings = []types.FleetBlockDeviceMappingRequest{{DeviceName: &root.device,
					Ebs: &types.FleetEbsBlockDeviceRequest{VolumeSize: &root.gibibytes, DeleteOnTermination: aws.Bool(true)}}}
			}
			config.Overrides = append(config.Overrides, pool)
		}
	}
	out, err := launch(ctx, e.client.retryer, e.client.createFleet, &ec2.CreateFleetInput{
		ClientToken: &name, Type: types.FleetTypeInstant, LaunchTemplateConfigs: []types.FleetLaunchTemplateConfigRequest{config},
		TargetCapacitySpecification: &types.TargetCapacitySpecificationRequest{TotalTargetCapacity: aws.Int32(int32(n)), DefaultTargetCapacityType: types.DefaultTargetCapacityTypeSpot},
		SpotOptions:                 &types.SpotOptionsRequest{AllocationStrategy: types.SpotAllocationStrategyPriceCapacityOptimized},
		TagSpecifications:           tagged(name, pilotTag, fleetTag),
	})
	if err != nil {
		return nil, err
	}
	for _, pool := range out.Instances {
		for _, id := range pool.InstanceIds {
			started = append(started, name+id)
		}
	}
	if len(started) > 0 {
		return started, nil
	}
	// The call succeeds even so.
	var causes []string
	kind := ErrRefused
	for _, failure := range out.Errors {
		if aws.ToString(failure.ErrorCode) == "RequestLimitExceeded" {
			kind = ErrThrottled
		}
		causes = append(causes, aws.ToString(failure.ErrorCode)+": "+aws.ToString(failure.ErrorMessage))
	}
	slices.Sort(causes)
	return nil, fmt.Errorf("%w: %.500s", kind, cmp.Or(strings.Join(slices.Compact(causes), "; "), "the fleet has no instance"))
}
