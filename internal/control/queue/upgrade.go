package queue

import "google.golang.org/protobuf/proto"

// EncodeUpgrade marshals a command that does nothing but raise the records' format to the least that this build writes.
func EncodeUpgrade() []byte {
	cmd, _ := Encode(&Command{Kind: &Command_Sweep{&Sweep{NamesHolds: true}}}) // it holds no text, so it encodes
	return cmd
}

// EncodeMended returns a command that changes nothing but the format, so that no member of release 0.9 can open the records.
func EncodeMended() []byte {
	cmd, _ := proto.Marshal(&Command{Version: formatPast09, Kind: &Command_Sweep{&Sweep{NamesHolds: true}}}) // it holds no text, so it encodes
	return cmd
}
