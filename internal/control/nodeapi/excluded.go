package nodeapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"example.com/cascade/internal/model/frame"
)

const (
	// ExcludedPath serves a node's discarded and errant frames, as they are in a log.
	ExcludedPath = "/v1/excluded"
	// UndecidedParameter asks for the frames that the history may or may not have instead. An earlier build ignores it.
	UndecidedParameter = "undecided"
	// ResultTrailer follows those frames. It holds ResultComplete, or an error message.
	ResultTrailer = "Cascade-Result"
	// ResultComplete says that no frame is missing.
	ResultComplete = "complete"
)

// VisitExcluded calls visit with each frame that a node keeps although the
// shard's history excludes it. After an error, some may be missing.
func (c *Client) VisitExcluded(ctx context.Context, address string, visit func(frame.Frame)) error {
	return c.visitFrames(ctx, c.formatURL(address)+ExcludedPath, visit)
}

// VisitUndecided is VisitExcluded for the frames that the node cannot compare with the history.
func (c *Client) VisitUndecided(ctx context.Context, address string, visit func(frame.Frame)) error {
	return c.visitFrames(ctx, c.formatURL(address)+ExcludedPath+"?"+UndecidedParameter, visit)
}

func (c *Client) visitFrames(ctx context.Context, url string, visit func(frame.Frame)) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	body := bufio.NewReader(response.Body)
	for _, err := body.Peek(1); !errors.Is(err, io.EOF); _, err = body.Peek(1) {
		f, err := frame.Read(body)
		if err != nil {
			return fmt.Errorf("read response from url=%s: %w", request.URL, err)
		}
		visit(f)
	}
	if result := response.Trailer.Get(ResultTrailer); result != ResultComplete {
		return fmt.Errorf("GET %s: %s", request.URL, result)
	}
	return nil
}
