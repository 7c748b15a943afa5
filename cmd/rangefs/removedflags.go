package main

import (
	"fmt"

	"github.com/spf13/pflag"
)

// removedValue is the value of a flag that an earlier release had. It says why the flag is gone.
type removedValue string

func (v removedValue) Set(string) error {
	return fmt.Errorf("this setting was removed, because %s; delete it", string(v))
}

func (removedValue) String() string { return "" }

func (removedValue) Type() string { return "bool" }

const pathCacheRemovalReason = "servers now check every cached path, which needs no lease"

// addRemovedFlag makes a boolean setting of an earlier release an error, in a flag, the environment or the file.
func addRemovedFlag(flags *pflag.FlagSet, name, reason string) {
	flag := flags.VarPF(removedValue(reason), name, "", "")
	flag.NoOptDefVal, flag.Hidden = "true", true
}
