type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: v3lockpb.Lock.Lock, post: /v3/lock/lock, body: "*"}
    - {selector: v3lockpb.Lock.Unlock, post: /v3/lock/unlock, body: "*"}
    - {selector: v3electionpb.Election.Campaign, post: /v3/election/campaign, body: "*"}
    - {selector: v3electionpb.Election.Proclaim, post: /v3/election/proclaim, body: "*"}
    - {selector: v3electionpb.Election.Leader, post: /v3/election/leader, body: "*"}
    - {selector: v3electionpb.Election.Observe, post: /v3/election/observe, body: "*"}
    - {selector: v3electionpb.Election.Resign, post: /v3/election/resign, body: "*"}
