package dlna

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"

	"github.com/anacrolix/dms/upnp"
	"github.com/anacrolix/dms/upnpav"

	"pollen/internal/peer/library"
	"pollen/internal/protocol/films"
)

const (
	rootID = "0"
	// maxBrowseCount limits one answer. A client asks again from where it ends.
	maxBrowseCount = 500
)

// object is a pack's container, or else a film.
type object struct {
	id, parentID, title string
	childCount          int
	film                *library.Film
}

// didlDocument and didlObject take the place of upnpav's types, which have no description and always have a date.
type didlDocument struct {
	XMLName xml.Name `xml:"DIDL-Lite"`
	// As a part of XMLName, the namespace would not apply to the objects.
	Namespace     string `xml:"xmlns,attr"`
	DCNamespace   string `xml:"xmlns:dc,attr"`
	UPnPNamespace string `xml:"xmlns:upnp,attr"`
	SecNamespace  string `xml:"xmlns:sec,attr"`
	Objects       []didlObject
}

type didlObject struct {
	XMLName     xml.Name
	ID          string `xml:"id,attr"`
	ParentID    string `xml:"parentID,attr"`
	Restricted  int    `xml:"restricted,attr"`
	ChildCount  *int   `xml:"childCount,attr"`
	Title       string `xml:"dc:title"`
	Class       string `xml:"upnp:class"`
	Description string `xml:"dc:description,omitempty"`
	Genre       string `xml:"upnp:genre,omitempty"`
	PosterURL   string `xml:"upnp:albumArtURI,omitempty"`
	Resources   []upnpav.Resource
	Captions    []caption `xml:"sec:CaptionInfoEx"`
}

// caption is Samsung's element for subtitles, which VLC and Kodi read too.
type caption struct {
	Type string `xml:"sec:type,attr"`
	URL  string `xml:",chardata"`
}

func (s *server) newContentDirectory() service {
	count := func(name string) argument { return argument{name, "A_ARG_TYPE_Count", "ui4"} }
	getUpdateID := func(map[string]string) ([]string, error) { return []string{computeUpdateID(s.listObjects())}, nil }
	return service{"ContentDirectory", []action{
		{"GetSearchCapabilities", nil, []argument{{"SearchCaps", "SearchCapabilities", "string"}}, returnConstants("")},
		{"GetSortCapabilities", nil, []argument{{"SortCaps", "SortCapabilities", "string"}}, returnConstants("")},
		{"GetSystemUpdateID", nil, []argument{{"Id", "SystemUpdateID", "ui4"}}, getUpdateID},
		{"Browse", []argument{
			{"ObjectID", "A_ARG_TYPE_ObjectID", "string"}, {"BrowseFlag", "A_ARG_TYPE_BrowseFlag", "string"}, {"Filter", "A_ARG_TYPE_Filter", "string"},
			{"StartingIndex", "A_ARG_TYPE_Index", "ui4"}, count("RequestedCount"), {"SortCriteria", "A_ARG_TYPE_SortCriteria", "string"},
		}, []argument{
			{"Result", "A_ARG_TYPE_Result", "string"}, count("NumberReturned"), count("TotalMatches"), {"UpdateID", "A_ARG_TYPE_UpdateID", "ui4"},
		}, s.browseObjects},
	}}
}

// listObjects returns the root, a container for each named pack, and every video that the member has or will get.
func (s *server) listObjects() []*object {
	root := &object{id: rootID, parentID: "-1", title: s.GetName()}
	containers, items, byPack := []*object{root}, []*object{}, map[string]*object{"": root}
	for _, film := range s.Library.ListFilms(library.PublicPacks) {
		for _, video := range append([]*library.Film{film}, film.Extras...) {
			if !video.Video.IsReady && video.Video.Preference.IsSkipped() {
				continue
			}
			if byPack[film.Pack] == nil {
				byPack[film.Pack] = &object{id: fmt.Sprintf("pack-%x", film.Pack), parentID: rootID, title: film.Pack}
				containers = append(containers, byPack[film.Pack])
				root.childCount++
			}
			item := &object{id: video.ID, parentID: byPack[film.Pack].id, title: film.FormatTitle(), film: video}
			if video != film {
				item.title += " – " + video.FormatTitle()
			}
			items = append(items, item)
			byPack[film.Pack].childCount++
		}
	}
	return append(containers, items...)
}

// computeUpdateID changes with the list, so that a client discards its cache.
func computeUpdateID(objects []*object) string {
	checksum := crc32.NewIEEE()
	for _, entry := range objects {
		fmt.Fprintln(checksum, entry.id, entry.title)
		if entry.film != nil {
			fmt.Fprintln(checksum, entry.film.Video.Size, entry.film.Video.IsReady, entry.film.Poster != nil && entry.film.Poster.IsReady)
		}
	}
	return strconv.FormatUint(uint64(checksum.Sum32()), 10)
}

func (s *server) browseObjects(inputs map[string]string) ([]string, error) {
	start, startErr := strconv.ParseUint(cmp.Or(inputs["StartingIndex"], "0"), 10, 32)
	count, countErr := strconv.ParseUint(cmp.Or(inputs["RequestedCount"], "0"), 10, 32)
	if startErr != nil || countErr != nil {
		return nil, upnp.Errorf(upnp.ArgumentValueInvalidErrorCode, "StartingIndex and RequestedCount must be unsigned 32-bit numbers")
	}
	objects := s.listObjects()
	index := slices.IndexFunc(objects, func(entry *object) bool { return entry.id == inputs["ObjectID"] })
	if index < 0 {
		return nil, upnp.Errorf(upnpav.NoSuchObjectErrorCode, "No such object")
	}
	matches := objects[index : index+1]
	if flag := inputs["BrowseFlag"]; flag == "BrowseDirectChildren" {
		matches = slices.DeleteFunc(slices.Clone(objects), func(entry *object) bool { return entry.parentID != inputs["ObjectID"] })
	} else if flag != "BrowseMetadata" {
		return nil, upnp.Errorf(upnp.ArgumentValueInvalidErrorCode, "BrowseFlag is %.40q, expected BrowseMetadata or BrowseDirectChildren", flag)
	}
	document := didlDocument{
		Namespace: "urn:schemas-upnp-org:metadata-1-0/DIDL-Lite/", DCNamespace: "http://purl.org/dc/elements/1.1/",
		UPnPNamespace: "urn:schemas-upnp-org:metadata-1-0/upnp/", SecNamespace: "http://www.sec.co.kr/",
	}
	total := uint64(len(matches))
	for _, entry := range matches[min(start, total):min(start+min(cmp.Or(count, total), maxBrowseCount), total)] {
		document.Objects = append(document.Objects, s.describeObject(entry))
	}
	result, err := marshalXML(document)
	return []string{string(result), strconv.Itoa(len(document.Objects)), strconv.Itoa(len(matches)), computeUpdateID(objects)}, err
}

func (s *server) describeObject(entry *object) didlObject {
	described := didlObject{XMLName: xml.Name{Local: "item"}, ID: entry.id, ParentID: entry.parentID, Restricted: 1, Title: entry.title, Class: "object.item.videoItem.movie"}
	if entry.film == nil {
		described.XMLName.Local, described.Class, described.ChildCount = "container", "object.container", &entry.childCount
		return described
	}
	film, links, baseURL := entry.film, s.Library.BuildLinks(entry.film, ".srt"), s.getBaseURL()
	described.Description, described.Genre = film.Synopsis, film.Genres
	if links.PosterURL != "" {
		described.PosterURL = baseURL + links.PosterURL
	}
	if links.VideoURL != "" {
		protocol := "http-get:*:" + films.GetVideoType(film.Video.Path) + ":" + videoFeatures
		described.Resources = []upnpav.Resource{{ProtocolInfo: protocol, URL: baseURL + links.VideoURL, Size: uint64(film.Video.Size)}}
	}
	for _, subtitle := range links.Subtitles {
		described.Resources = append(described.Resources, upnpav.Resource{ProtocolInfo: "http-get:*:text/srt:*", URL: baseURL + subtitle.URL})
		described.Captions = append(described.Captions, caption{"srt", baseURL + subtitle.URL})
	}
	return described
}
