package backend

import (
	"cmp"
	"embed"

	"go.yaml.in/yaml/v3"
)

//go:embed presets
var presets embed.FS

// ApplyPreset takes the commands that are left out from the preset, and reports whether there is one of that name.
func (c *CommandsConfig) ApplyPreset() bool {
	var preset CommandsConfig
	text, err := presets.ReadFile("presets/" + c.Preset + ".yaml")
	if err != nil || yaml.Unmarshal(text, &preset) != nil {
		return false
	}
	c.Start, c.List, c.Stop = cmp.Or(c.Start, preset.Start), cmp.Or(c.List, preset.List), cmp.Or(c.Stop, preset.Stop)
	return true
}
