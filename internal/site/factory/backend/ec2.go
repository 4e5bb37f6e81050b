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
	Region   string `yaml:"region"`
	Endpoint string `yaml:"endpoint"` // instead of the region's usual one
	// Credentials is a file with an access key, a secret key and optionally a session token. Only
	// if it is "sdk" are the SDK's usual places searched, the instance metadata service among them.
	Credentials    string   `yaml:"credentials"`
	Image          string   `yaml:"image"`
	InstanceType   string   `yaml:"instance_type"`
	Subnet         string   `yaml:"subnet"`
	SecurityGroups []string `yaml:"security_groups"`
	LaunchTemplate string   `yaml:"launch_template"` // by name, for all else
}

// EC2 runs each pilot on a spot instance of its own, which ends with it.
type EC2 struct {
	job      Job
	cfg      EC2Config
	maxPrice float64
	client   *ec2.Client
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
	return &EC2{job, cfg, maxPrice, ec2.NewFromConfig(sdk, func(o *ec2.Options) {
		o.BaseEndpoint = optional(cfg.Endpoint)
		// The factory's cycle paces the calls. The SDK's own quota of retries would hide the throttle behind another error.
		o.Retryer = retry.NewStandard(func(o *retry.StandardOptions) { o.RateLimiter = ratelimit.None })
	})}, nil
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
	if strings.HasSuffix(name, batchMark) { // cloud-init is what runs this script
		preamble += "\nmember=$(cloud-init query ds.meta_data.ami_launch_index)"
	}
	return e.job.script(name, preamble, "command")
}

// Start implements Backend.
func (e *EC2) Start(ctx context.Context, name string) error {
	_, err := e.run(ctx, name, 1)
	return err
}

// StartBatch implements Batcher. The instances share a tag, and differ in their launch index.
func (e *EC2) StartBatch(ctx context.Context, batch string, n int) (int, error) {
	return e.run(ctx, batch+batchMark, n)
}

// run starts up to n instances. The name is the request's idempotency token, so the SDK's retries start no more.
func (e *EC2) run(ctx context.Context, name string, n int) (int, error) {
	in := &ec2.RunInstancesInput{
		ClientToken: &name, MinCount: aws.Int32(1), MaxCount: aws.Int32(int32(n)),
		ImageId: optional(e.cfg.Image), InstanceType: types.InstanceType(e.cfg.InstanceType),
		SubnetId: optional(e.cfg.Subnet), SecurityGroupIds: e.cfg.SecurityGroups,
		UserData:                          aws.String(base64.StdEncoding.EncodeToString([]byte(e.userData(name)))),
		InstanceInitiatedShutdownBehavior: types.ShutdownBehaviorTerminate,
		InstanceMarketOptions: &types.InstanceMarketOptionsRequest{MarketType: types.MarketTypeSpot, SpotOptions: &types.SpotMarketOptions{
			SpotInstanceType: types.SpotInstanceTypeOneTime, MaxPrice: aws.String(strconv.FormatFloat(e.maxPrice, 'f', -1, 64))}},
		TagSpecifications: []types.TagSpecification{{ResourceType: types.ResourceTypeInstance, Tags: []types.Tag{{Key: aws.String(pilotTag), Value: &name}}}},
	}
	if e.cfg.LaunchTemplate != "" {
		in.LaunchTemplate = &types.LaunchTemplateSpecification{LaunchTemplateName: &e.cfg.LaunchTemplate}
	}
	tries := &watchedRetryer{Retryer: e.client.Options().Retryer}
	out, err := e.client.RunInstances(ctx, in, func(o *ec2.Options) { o.Retryer = tries })
	if err != nil && tries.inDoubt {
		return 0, err
	} else if isRefusal(err) && !isThrottle(err) {
		return 0, fmt.Errorf("%w: %w", ErrRefused, err)
	} else if err != nil {
		return 0, markThrottle(err)
	}
	return max(len(out.Instances), 1), nil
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
	for _, tag := range instance.Tags {
		if aws.ToString(tag.Key) == pilotTag {
			p.Name = aws.ToString(tag.Value)
		}
	}
	if batch, ok := strings.CutSuffix(p.Name, batchMark); ok {
		p.Name = Member(batch, int(aws.ToInt32(instance.AmiLaunchIndex)))
	}
	if instance.State == nil {
		return p, false
	}
	if instance.State.Name == types.InstanceStateNameRunning {
		p.State = Running
	}
	return p, instance.State.Name == types.InstanceStateNameTerminated
}

// Stop implements Backend.
func (e *EC2) Stop(ctx context.Context, p Pilot) error {
	_, err := e.client.TerminateInstances(ctx, &ec2.TerminateInstancesInput{InstanceIds: []string{p.ID}})
	return err
}

// Lag implements Backend. EC2's listings are only eventually consistent.
func (*EC2) Lag() time.Duration { return 5 * time.Minute }

// Describe implements Backend.
func (e *EC2) Describe(name string) string {
	return fmt.Sprintf("RunInstances in %s: one spot %s at up to %g an hour, image %q, template %q, tag %s=%s, with the user data\n%s",
		e.cfg.Region, e.cfg.InstanceType, e.maxPrice, e.cfg.Image, e.cfg.LaunchTemplate, pilotTag, name, e.userData(name))
}
