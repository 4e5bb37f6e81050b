package backend

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/ratelimit"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/ec2"
	"github.com/aws/aws-sdk-go-v2/service/ec2/types"

	"example.org/tess/internal/syntax/textfile"
)

const pilotTag = "tess-pilot"

// EC2Config is the ec2 section of a site's file.
type EC2Config struct {
	Region   string `yaml:"region"`   // the AWS region
	Endpoint string `yaml:"endpoint"` // a URL to call instead of the region's usual one
	// The SDK's usual places include the instance metadata service, so they are searched only on request.
	Credentials    string   `yaml:"credentials"`     // a file with an access key, a secret key and optionally a session token; or `sdk` to search the SDK's usual places
	Image          string   `yaml:"image"`           // the machine image's id
	InstanceType   string   `yaml:"instance_type"`   // the one type of instance
	Subnet         string   `yaml:"subnet"`          // the one subnet
	SecurityGroups []string `yaml:"security_groups"` // the security groups for one type of instance
	LaunchTemplate string   `yaml:"launch_template"` // the name of a template for everything else

	// With either of these, pilots are started as a fleet.
	InstanceTypes []string `yaml:"instance_types"` // several types for EC2 to choose from; this needs a template
	Subnets       []string `yaml:"subnets"`        // several subnets to choose from; so does this
}

// EC2 runs each pilot on a spot instance of its own, which ends with it.
type EC2 struct {
	job      Job
	cfg      EC2Config
	maxPrice float64
	client   ec2Calls
}

type ec2Call[In, Out any] = func(context.Context, *In, ...func(*ec2.Options)) (*Out, error)

// ec2Calls stands for an *ec2.Client. If an interface's value held the client itself, even in a field,
// the linker would keep all of its methods, and tess would be a third larger.
type ec2Calls struct {
	retryer            aws.Retryer
	describeImages     ec2Call[ec2.DescribeImagesInput, ec2.DescribeImagesOutput]
	describeInstances  ec2Call[ec2.DescribeInstancesInput, ec2.DescribeInstancesOutput]
	runInstances       ec2Call[ec2.RunInstancesInput, ec2.RunInstancesOutput]
	createFleet        ec2Call[ec2.CreateFleetInput, ec2.CreateFleetOutput]
	terminateInstances ec2Call[ec2.TerminateInstancesInput, ec2.TerminateInstancesOutput]
}

// DescribeInstances implements ec2.DescribeInstancesAPIClient.
func (c ec2Calls) DescribeInstances(ctx context.Context, in *ec2.DescribeInstancesInput, options ...func(*ec2.Options)) (*ec2.DescribeInstancesOutput, error) {
	return c.describeInstances(ctx, in, options...)
}

// NewEC2 makes no call. maxPrice is the most to pay for an instance's hour, which a budget relies on.
func NewEC2(ctx context.Context, job Job, cfg EC2Config, maxPrice float64) (*EC2, error) {
	sdk := aws.Config{Region: cfg.Region, Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
		text, err := textfile.Read(cfg.Credentials)
		words := strings.Fields(string(text))
		if err != nil || len(words) < 2 || len(words) > 3 {
			return aws.Credentials{}, errors.Join(fmt.Errorf("%s must hold an access key and a secret key, and may add a session token", cfg.Credentials), err)
		}
		return aws.Credentials{AccessKeyID: words[0], SecretAccessKey: words[1], SessionToken: strings.Join(words[2:], "")}, nil
	})}
	var err error
	if cfg.Credentials == "sdk" {
		sdk, err = config.LoadDefaultConfig(ctx, config.WithRegion(cfg.Region))
	} else {
		_, err = sdk.Credentials.Retrieve(ctx)
	}
	if err != nil {
		return nil, err
	}
	job.Args = append([]string{"--cloud", "aws"}, job.Args...)
	c := ec2.NewFromConfig(sdk, func(o *ec2.Options) {
		o.BaseEndpoint = optional(cfg.Endpoint)
		// The factory's cycle paces the calls. The SDK's own quota of retries would hide the throttle behind another error.
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) { o.RateLimiter = ratelimit.None })
	})
	calls := ec2Calls{c.Options().Retryer, c.DescribeImages, c.DescribeInstances, c.RunInstances, c.CreateFleet, c.TerminateInstances}
	return &EC2{job, cfg, maxPrice, calls}, nil
}

func optional(s string) *string {
	if s == "" {
		return nil
	}
	return &s
}

// userData powers off when the pilot ends or fails to start, and in any case when its time is up,
// so an instance costs no more than was set aside for it even if the factory is gone.
func (e *EC2) userData(name string) string {
	preamble := "trap 'shutdown -h now' EXIT\nshutdown -h +" + minutes(e.job.Time)
	if e.cfg.Fleet() { // cloud-init is what runs this script
		preamble += "\nmember=$(cloud-init query instance_id)"
	} else if strings.HasSuffix(name, batchMark) {
		preamble += "\nmember=$(cloud-init query ds.meta_data.ami_launch_index)"
	}
	return e.job.script(name, strings.TrimSpace(preamble+"\n"+e.job.ownGPUs()), "command")
}

func (e *EC2) encodedUserData(name string) *string {
	return aws.String(base64.StdEncoding.EncodeToString([]byte(e.userData(name))))
}

func (e *EC2) price() *string { return aws.String(strconv.FormatFloat(e.maxPrice, 'f', -1, 64)) }

func tagged(value string, keys ...string) []types.TagSpecification {
	spec := types.TagSpecification{ResourceType: types.ResourceTypeInstance}
	for _, key := range keys {
		spec.Tags = append(spec.Tags, types.Tag{Key: &key, Value: &value})
	}
	return []types.TagSpecification{spec}
}

// Start implements Backend.
func (e *EC2) Start(ctx context.Context, name string) error {
	root, err := e.rootVolume(ctx)
	if err == nil {
		_, err = e.run(ctx, name, 1, root)
	}
	return err
}

// StartBatch implements Batcher. The instances share a tag, and differ in their launch index, or in a fleet their id.
func (e *EC2) StartBatch(ctx context.Context, batch string, n int) ([]string, error) {
	root, err := e.rootVolume(ctx)
	if err != nil {
		return nil, err
	}
	if e.cfg.Fleet() {
		return e.startFleet(ctx, batch+batchMark, n, root)
	}
	started, err := e.run(ctx, batch+batchMark, n, root)
	return Members(batch, started), err
}

type volume struct {
	device    string
	gibibytes int32
}

// rootVolume is the image's own, with room for the pilot's disk. It is nil if none is needed, or the launch template names the image.
func (e *EC2) rootVolume(ctx context.Context) (*volume, error) {
	if e.job.neededDisk() == 0 || e.cfg.Image == "" {
		return nil, nil //nolint:nilnil // the volumes stay as they are
	}
	out, err := e.client.describeImages(ctx, &ec2.DescribeImagesInput{ImageIds: []string{e.cfg.Image}})
	if err != nil {
		return nil, fmt.Errorf("%w: find the image's root volume, for pilot.disk: %w", ErrRefused, markThrottle(err))
	}
	for _, image := range out.Images {
		for _, mapping := range image.BlockDeviceMappings {
			if device := aws.ToString(mapping.DeviceName); device == aws.ToString(image.RootDeviceName) && mapping.Ebs != nil {
				return &volume{device, aws.ToInt32(mapping.Ebs.VolumeSize) + int32(e.job.roomyDisk()>>30) + 1}, nil
			}
		}
	}
	return nil, fmt.Errorf("%w: the image %s has no root volume on EBS to enlarge for pilot.disk; name its scratch folder in pilot.scratch", ErrRefused, e.cfg.Image)
}

// run starts up to n instances. The name is the request's idempotency token, so the SDK's retries start no more.
func (e *EC2) run(ctx context.Context, name string, n int, root *volume) (int, error) {
	in := &ec2.RunInstancesInput{
		ClientToken: &name, MinCount: aws.Int32(1), MaxCount: aws.Int32(int32(n)),
		ImageId: optional(e.cfg.Image), InstanceType: types.InstanceType(e.cfg.InstanceType),
		SubnetId: optional(e.cfg.Subnet), SecurityGroupIds: e.cfg.SecurityGroups,
		UserData: e.encodedUserData(name), TagSpecifications: tagged(name, pilotTag),
		InstanceInitiatedShutdownBehavior: types.ShutdownBehaviorTerminate,
		InstanceMarketOptions: &types.InstanceMarketOptionsRequest{MarketType: types.MarketTypeSpot, SpotOptions: &types.SpotMarketOptions{
			SpotInstanceType: types.SpotInstanceTypeOneTime, MaxPrice: e.price()}},
	}
	if e.cfg.LaunchTemplate != "" {
		in.LaunchTemplate = &types.LaunchTemplateSpecification{LaunchTemplateName: &e.cfg.LaunchTemplate}
	}
	if root != nil {
		in.BlockDeviceMappings = []types.BlockDeviceMapping{{DeviceName: &root.device, Ebs: &types.EbsBlockDevice{VolumeSize: &root.gibibytes, DeleteOnTermination: aws.Bool(true)}}}
	}
	out, err := launch(ctx, e.client.retryer, e.client.runInstances, in)
	if err != nil {
		return 0, err
	}
	return max(len(out.Instances), 1), nil
}

// launch makes a call that starts instances. Its error is a refusal or a throttle only if none can have started.
func launch[In, Out any](ctx context.Context, retryer aws.Retryer, call ec2Call[In, Out], in *In) (*Out, error) {
	tries := &watchedRetryer{Retryer: retryer}
	out, err := call(ctx, in, func(o *ec2.Options) { o.Retryer = tries })
	switch {
	case err == nil || tries.inDoubt:
		return out, err
	case isRefusal(err) && !isThrottle(err):
		return out, fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return out, markThrottle(err)
}

// A watchedRetryer notes whether any try of a call failed in a way that may have taken effect. The call's error is only the last try's.
type watchedRetryer struct {
	aws.Retryer
	inDoubt bool
}

// RetryDelay is asked after each try that is followed by another.
func (w *watchedRetryer) RetryDelay(try int, err error) (time.Duration, error) {
	w.inDoubt = w.inDoubt || !isThrottle(err) && !isRefusal(err)
	return w.Retryer.RetryDelay(try, err)
}

func isThrottle(err error) bool {
	return retry.IsErrorThrottles(retry.DefaultThrottles).IsErrorThrottle(err).Bool()
}

// isRefusal tells EC2's own answers that a request is at fault, or that it has no capacity, from failures that may follow a launch.
func isRefusal(err error) bool {
	answer, answered := errors.AsType[interface {
		error
		ErrorCode() string
	}](err)
	response, _ := errors.AsType[*awshttp.ResponseError](err)
	if !answered || response == nil {
		return false
	}
	code := answer.ErrorCode()
	return strings.HasPrefix(code, "Insufficient") ||
		response.HTTPStatusCode()/100 == 4 && !slices.Contains([]string{"UnknownError", "RequestTimeout", "IdempotentParameterMismatch"}, code)
}

func markThrottle(err error) error {
	if isThrottle(err) {
		return fmt.Errorf("%w: %w", ErrThrottled, err)
	}
	return err
}

// List implements Backend.
func (e *EC2) List(ctx context.Context) (pilots []Pilot, err error) {
	pages := ec2.NewDescribeInstancesPaginator(e.client, &ec2.DescribeInstancesInput{MaxResults: aws.Int32(1000),
		Filters: []types.Filter{{Name: aws.String("tag:" + pilotTag), Values: []string{e.job.Prefix + "*"}}}})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return nil, markThrottle(err)
		}
		for _, reservation := range page.Reservations {
			for _, instance := range reservation.Instances {
				if p, ended := e.pilot(instance); !ended && strings.HasPrefix(p.Name, e.job.Prefix) {
					pilots = append(pilots, p)
				}
			}
		}
	}
	return pilots, nil
}

func (e *EC2) pilot(instance types.Instance) (p Pilot, ended bool) {
	p = Pilot{ID: aws.ToString(instance.InstanceId), State: Pending}
	member := fmt.Sprint(aws.ToInt32(instance.AmiLaunchIndex))
	for _, tag := range instance.Tags {
		switch aws.ToString(tag.Key) {
		case pilotTag:
			p.Name = aws.ToString(tag.Value)
		case fleetTag:
			member = p.ID
		}
	}
	if strings.HasSuffix(p.Name, batchMark) {
		p.Name += member
	}
	if instance.State == nil {
		return p, false
	}
	if instance.State.Name == types.InstanceStateNameRunning {
		p.State = Running
	}
	if instance.State.Name == types.InstanceStateNameStopped {
		p.Stuck = "its instance has stopped; have the launch template terminate instances at shutdown"
	}
	return p, instance.State.Name == types.InstanceStateNameTerminated
}

// Stop implements Backend.
func (e *EC2) Stop(ctx context.Context, p Pilot) error {
	_, err := e.client.terminateInstances(ctx, &ec2.TerminateInstancesInput{InstanceIds: []string{p.ID}})
	return err
}

// Lag implements Backend. EC2's listings are only eventually consistent.
func (*EC2) Lag() time.Duration { return 5 * time.Minute }

// Describe implements Backend.
func (e *EC2) Describe(name string) string {
	if e.cfg.Fleet() {
		name += batchMark
	}
	return fmt.Sprintf("In %s, one spot %s at up to %g an hour, image %q, template %q, tag %s=%s, with the user data\n%s",
		e.cfg.Region, strings.Join(orOne(e.cfg.InstanceTypes, e.cfg.InstanceType), " or "), e.maxPrice, e.cfg.Image, e.cfg.LaunchTemplate, pilotTag, name, e.userData(name))
}
