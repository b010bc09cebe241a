package controller

import (
	"net/http"
	"slices"

	"example.com/cascade/internal/control/adminapi"
)

// redactOperation removes the application's keys from operation unless request is an operator's. No other field may hold any.
func redactOperation(request *http.Request, operation adminapi.Operation) adminapi.Operation {
	if getIdentity(request).Operator {
		return operation
	}
	operation.Steps = slices.Clone(operation.Steps)
	for index := range operation.Steps {
		step := &operation.Steps[index]
		if step.Verification != nil {
			step.Verification = new(*step.Verification)
			step.Verification.Damaged = nil
		}
	}
	return operation
}
