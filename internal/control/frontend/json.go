package frontend

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// strictJSON replaces Connect's JSON codec of the same name. That one drops unknown fields, so a misspelt
// "outputs" would run a task that keeps nothing, and it leaves out zeros, and with them the number of job 0.
type strictJSON string

func (name strictJSON) Name() string { return string(name) }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}
