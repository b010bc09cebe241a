//go:build !linux

package packetlink

import (
	"errors"
	"os"
)

func openDevice(string) (*os.File, error) { return nil, errors.New("TUN devices need Linux") }
