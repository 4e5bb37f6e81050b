package queue

// EncodeUpgrade marshals a command that does nothing but raise the records' format to the least that this build writes.
func EncodeUpgrade() []byte {
	cmd, _ := Encode(&Command{Kind: &Command_Sweep{&Sweep{NamesHolds: true}}}) // it holds no text, so it encodes
	return cmd
}
