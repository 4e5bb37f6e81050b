package factory

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.org/tess/api"
	"example.org/tess/internal/platform/node/nodetest"
)

func TestABadFileIsRefusedWithItsLineAndCause(t *testing.T) {
	g, dir := nodetest.New(t, nil), t.TempDir()
	load := func(text string) (*Config, error) {
		for name, content := range map[string]string{"site.yaml": text, "token": g.Invitation(&api.Node{Role: api.Role_ROLE_SITE, Name: "s0"}),
			"store": g.Invitation(&api.Node{Role: api.Role_ROLE_STORE, Name: "store"})} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(content), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		return Load(filepath.Join(dir, "site.yaml"), func(args []string) error {
			if slices.Contains(args, "--bogus") {
				return errors.New("unknown flag")
			}
			return nil
		})
	}
	const good = "join: '@token'\nbackend: slurm\nmax_cores: 64\npilot:\n  cores: 8\n  time: 4h\n"
	for _, text := range []string{good, "\ufeff\r\n" + strings.ReplaceAll(good, "\n", "  \r\n\r\n")} {
		if c, err := load(text); err != nil || c.limit() != 8 || c.Dir != dir+"/tess-factory" {
			t.Errorf("%q gave %+v, %v", text, c, err)
		}
	}
	for _, c := range []struct{ from, to, want string }{
		{"max_cores", "max_core", `line 3: unknown key "max_core"; did you mean "max_cores"`},
		{"64", "4", "line 3: max_cores is less than one pilot's 8"},
		{"max_cores: 64\n", "", "max_pilots or max_cores must"},
		{"slurm", "pbs", "line 2: backend must be"},
		{"cores: 8", "cores: 0", "line 5: pilot.cores must"},
		{"4h", "soon", "line 6"},
		{"  time: 4h\n", "", "line 4: pilot.time must"},
		{"4h\n", "4h\n  idle: 1s\n", "line 7: pilot.idle must"},
		{"4h\n", "4h\nslurm:\n  min_time: 5h\n", "line 8: slurm.min_time is longer"},
		{"4h\n", "4h\nec2: {region: x}\n", "line 7: ec2 is given, but the backend is slurm"},
		{"4h\n", "4h\nbudget: {limit: 1, pilot_hour: 1}\n", "line 7: budget.limit is less than the 4.17"},
		{"4h\n", "4h\nbudget: {limit: .nan, pilot_hour: 1}\n", "line 7: budget.limit must"},
		{"slurm", "ec2", "budget.limit must"},
		{"slurm", "ec2", "ec2.credentials must"},
		{"slurm", "commands", "commands.list is missing"},
		{"'@token'", "@token", "line 1 has a value that starts with @"},
		{"4h\n", "4h\n  memory: 4000\n", "line 7: pilot.memory is only 4000 bytes"},
		{"4h\n", "4h\n  proxy: '::'\n", "line 7: pilot.proxy is no good"},
		{"4h\n", "4h\n  args: [--slots=64]\n", "line 7: pilot.args cannot set --slots"},
		{"4h\n", "4h\n  args: [--bogus]\n", "line 7: pilot.args must be arguments"},
		{"slurm\nmax_cores: 64\npilot:\n", "local\nmax_cores: 64\npilot:\n  program: /no/tess\n", "line 5: pilot.program cannot be run"},
		{"4h\n", "4h\n  gpus: -1\n", "line 7: pilot.gpus must"},
		{"4h\n", "4h\n  args: [--gpus, auto]\n", "line 7: pilot.args cannot set --gpus"},
		{"4h\n", "4h\n  scratch: $SCRATCH\n", "line 7: pilot.scratch must be a whole path"},
		{"4h\n", "4h\nmetrics: 7446\n", "line 7: metrics must be an address"},
		{"4h\n", "4h\nslurm:\n  nodes: 9-2\n", "line 8: nodes must be"},
		{"4h\n", "4h\nslurm:\n  nodes: 9-20\n", "line 8: slurm.nodes needs 9 pilots, one for each node, but the limits allow 8"},
		{"slurm\n", "htcondor\nhtcondor:\n  ce: https://ce\n", "line 4: htcondor.ce must be"},
		{"slurm\n", "htcondor\nhtcondor:\n  ce: ce\n  token_file: absent\n", "line 5: htcondor.token_file cannot be read"},
		{"slurm\n", "htcondor\nhtcondor:\n  submit: [queue 10]\n", `line 4: htcondor.submit has "queue 10"`},
		{"slurm\n", "kubernetes\nkubernetes:\n  server: api:6443\n", "line 4: kubernetes.server must be"},
		{"slurm\n", "kubernetes\nkubernetes:\n  ca_file: token\n", "line 4: kubernetes.ca_file is no good"},
		{"slurm\n", "kubernetes\nkubernetes:\n  pod: {spec: {nodeSelector: {pool: spot}}}\n", "line 6: pilot.memory must say"},
		{"slurm\n", "commands\ncommands: {preset: sge}\n", "line 3: commands.preset must be"},
		{"slurm\n", "ec2\nec2: {instance_types: [a, b]}\n", "line 3: ec2.launch_template is needed for a fleet"},
		{"slurm\nmax_cores: 64\npilot:\n", "local\nmax_cores: 64\npilot:\n  gpus: 1\n", "line 5: pilot.gpus needs max_pilots: 1"},
		{"4h\n", "4h\nmetrics: 127.0.0.1:99999\n", "line 7: metrics must be an address"},
		{"4h\n", "4h\nslurm:\n  options: [--array=1-9]\n", "line 8: slurm.options cannot have --array=1-9"},
		{"4h\n", "4h\nslurm:\n  nodes: 2-4\n  options: [-N, 16]\n", "line 9: slurm.options cannot have -N"},
		{"4h\n", "4h\nslurm:\n  options: [--constraint cpu]\n", "line 8: slurm.options has"},
		{"slurm\n", "htcondor\nhtcondor:\n  ce: ce:99999\n", "line 4: htcondor.ce must be"},
		{"slurm\n", "kubernetes\nkubernetes:\n  token_file: site.yaml\n", "line 4: kubernetes.token_file must hold a token"},
		{"slurm\n", "kubernetes\nkubernetes:\n  pod:\n    spec:\n", "line 5: kubernetes.pod.spec must have keys"},
		{"slurm\n", "ec2\nec2:\n  credentials: token\n", "line 4: ec2.credentials must hold an access key"},
		{"slurm\n", "ec2\nec2:\n  endpoint: 127.0.0.1:1\n", "line 4: ec2.endpoint must be a URL"},
		{"slurm\n", "ec2\nec2:\n  region: eu west\n", "line 4: ec2.region must"},
		{"@token", "@absent", "line 1: join must"},
		{"@token", "@store", "line 1: join is the token of a store"},
		{good, "", "empty"},
		{good, "- a\n", "line 1"},
	} {
		if _, err := load(strings.Replace(good, c.from, c.to, 1)); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %q for %q: got %v, want %q", c.to, c.from, err, c.want)
		}
	}
}
