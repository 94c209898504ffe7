package power

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/windows"
)

var (
	kernel32             = windows.NewLazySystemDLL("kernel32.dll")
	powerCreateRequest   = kernel32.NewProc("PowerCreateRequest")
	powerSetRequest      = kernel32.NewProc("PowerSetRequest")
	powerClearRequest    = kernel32.NewProc("PowerClearRequest")
	getSystemPowerStatus = kernel32.NewProc("GetSystemPowerStatus")
)

// Values of POWER_REQUEST_TYPE. With Modern Standby, the second keeps the process running
// after the display turns off.
const (
	powerRequestSystemRequired    = 1
	powerRequestExecutionRequired = 3
)

const powerRequestContextSimpleString = 1

// reasonContext is REASON_CONTEXT.
type reasonContext struct {
	version, flags uint32
	reason         *uint16
	_              [16]byte // the rest of the union
}

// systemPowerStatus is SYSTEM_POWER_STATUS.
type systemPowerStatus struct {
	acLineStatus byte // 0 is offline
	_            [3]byte
	_            [2]uint32
}

// PreventSleep makes a power request, which "powercfg /requests" lists with reason.
func (System) PreventSleep(reason string) (release func(), err error) {
	text, err := windows.UTF16PtrFromString(reason)
	if err != nil {
		return nil, err
	}
	request, _, err := powerCreateRequest.Call(uintptr(unsafe.Pointer(&reasonContext{flags: powerRequestContextSimpleString, reason: text})))
	if windows.Handle(request) == windows.InvalidHandle {
		return nil, fmt.Errorf("PowerCreateRequest: %w", err)
	}
	var granted []uintptr
	release = func() { // Neither call fails for a valid handle.
		for _, requestType := range granted {
			_, _, _ = powerClearRequest.Call(request, requestType)
		}
		_ = windows.CloseHandle(windows.Handle(request))
	}
	for _, requestType := range []uintptr{powerRequestSystemRequired, powerRequestExecutionRequired} {
		if succeeded, _, err := powerSetRequest.Call(request, requestType); succeeded == 0 {
			release()
			return nil, fmt.Errorf("PowerSetRequest of type %d: %w", requestType, err)
		}
		granted = append(granted, requestType)
	}
	return release, nil
}

// IsOnBattery reports whether the AC line is offline.
func (System) IsOnBattery() bool {
	var status systemPowerStatus
	succeeded, _, _ := getSystemPowerStatus.Call(uintptr(unsafe.Pointer(&status)))
	return succeeded != 0 && status.acLineStatus == 0
}
