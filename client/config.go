package client

import (
	"cmp"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"go.yaml.in/yaml/v3"

	"example.org/tess/internal/platform/durable"
	"example.org/tess/internal/syntax/textfile"
)

const configVersion = 1

// Config is the content of client.yaml: where a grid is, how to recognise it, and who calls.
type Config struct {
	Version     int      `yaml:"version,omitempty"` // the version of this format, which is 1
	Matchmakers []string `yaml:"matchmakers"`       // a list of the matchmakers' addresses, as `HOST:PORT`
	CA          string   `yaml:"ca"`                // the grid's certificate, as PEM
	Token       string   `yaml:"token,omitempty"`   // your credential, which `tess login` or an operator supplies
	Proxy       string   `yaml:"proxy,omitempty"`   // a proxy, as `http://HOST:PORT` (default `$HTTPS_PROXY`)
}

// ConfigPath returns path if it is set, else $TESS_CONFIG, else tess/client.yaml in the user's
// configuration directory.
func ConfigPath(path string) string {
	if path == "" {
		path = os.Getenv("TESS_CONFIG")
	}
	if home, err := os.UserHomeDir(); path == "" && (err == nil || os.Getenv("XDG_CONFIG_HOME") != "") {
		dir := cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(home, ".config")) // on a Mac too, unlike os.UserConfigDir
		path = filepath.Join(dir, "tess", "client.yaml")
	}
	return path
}

// ErrNoConfig means that the configuration file does not exist.
var ErrNoConfig = errors.New("no grid is configured")

// LoadConfig reads the file that [ConfigPath] names.
func LoadConfig(path string) (Config, error) {
	var cfg Config
	path = ConfigPath(path)
	if err := textfile.ReadYAML(path, &cfg); errors.Is(err, fs.ErrNotExist) {
		return cfg, fmt.Errorf("%w: there is no %s; point TESS_CONFIG or --config at the grid's client.yaml", ErrNoConfig, path)
	} else if err != nil {
		return cfg, err
	}
	if cfg.Version > configVersion {
		return cfg, fmt.Errorf("%s has format version %d and this tess reads version %d: upgrade tess", path, cfg.Version, configVersion)
	}
	if _, err := cfg.authority(); err != nil {
		return cfg, fmt.Errorf("%s: %w", path, err)
	}
	return cfg, nil
}

// Save replaces the file at path, readable by its owner only.
func (cfg Config) Save(path string) error {
	cfg.Version = configVersion
	text, err := yaml.Marshal(cfg)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o600)
}

// authority checks that a grid is described, and returns its DER certificate.
func (cfg Config) authority() ([]byte, error) {
	if len(cfg.Matchmakers) == 0 {
		return nil, errors.New(`"matchmakers" lists no address`)
	}
	block, _ := pem.Decode([]byte(cfg.CA))
	if block == nil {
		return nil, errors.New(`"ca" is not a PEM certificate`)
	}
	return block.Bytes, nil
}
