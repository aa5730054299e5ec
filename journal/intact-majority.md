# A majority of intact disks resumes by itself

## The question for separate machines

A killed process keeps the page cache and leaves no torn write. After a real power loss under load, does the file identity survive, does a torn batch
look torn, and do writes resume within 10 s of the second server's start? That needs 3 + 3 servers, three role store members and a client, each on its own machine.
